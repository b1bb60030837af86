//! Tests of assembling and fetching.
