//! The client against scripted validators on loopback sockets.

mod customer;
mod network;
mod queries;
mod session;
mod submit;
