//! Lets other threads end the waits of the transport's thread.

use std::io;
use std::time::Instant;

use mio::{Registry, Token};
use parking_lot::{Condvar, Mutex};

/// Ends both waits of [`crate::Transport::poll`]: the one that collects input, and the one for sockets.
pub struct Waker {
    socket_waker: mio::Waker,
    is_woken: Mutex<bool>,
    woken: Condvar,
}

impl Waker {
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let socket_waker = mio::Waker::new(registry, token)?;
        Ok(Self { socket_waker, is_woken: Mutex::new(false), woken: Condvar::new() })
    }

    pub fn wake(&self) -> io::Result<()> {
        // In this order, the woken thread also takes the socket event, which would wake it again.
        self.socket_waker.wake()?;
        *self.is_woken.lock() = true;
        self.woken.notify_one();
        Ok(())
    }

    /// Sleeps until `deadline`, or until the first [`Self::wake`] since [`Self::reset`].
    pub(crate) fn sleep_until(&self, deadline: Instant) {
        if Instant::now() < deadline {
            self.woken.wait_while_until(&mut self.is_woken.lock(), |is_woken| !*is_woken, deadline);
        }
    }

    pub(crate) fn reset(&self) {
        *self.is_woken.lock() = false;
    }
}

#[test]
fn wake_ends_the_sleep_until_the_next_reset() {
    use std::time::Duration;

    let poll = mio::Poll::new().unwrap();
    let waker = Waker::new(poll.registry(), Token(0)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    std::thread::scope(|scope| {
        scope.spawn(|| waker.wake().unwrap());
        waker.sleep_until(deadline);
    });
    assert!(Instant::now() < deadline);
    waker.reset();
    let deadline = Instant::now() + Duration::from_millis(20);
    waker.sleep_until(deadline);
    assert!(Instant::now() >= deadline);
}
