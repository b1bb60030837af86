use std::os::unix::process::ExitStatusExt;

use super::*;
use crate::disk::latency::MIN_TIMEOUT;
use crate::test_support::UseProcessor;

impl Worker {
    /// Returns a worker without a process, and its end of the socket. It exits when that is dropped.
    pub fn create_mock() -> (Self, tokio::net::UnixStream) {
        let (socket, remote) = tokio::net::UnixStream::pair().unwrap();
        let pid = Pid::from_raw(i32::MAX).unwrap();
        (Self { socket: BufReader::new(socket), pid, is_busy: false }, remote)
    }
}

/// The call never returns. For a second, an older one returns every 50 ms, and then only newer ones.
#[tokio::test(start_paused = true)]
async fn call_times_out_only_once_the_queue_ahead_of_it_has_stopped() {
    let ((mut worker, _remote), mount) = (Worker::create_mock(), MountLatency::default());
    let (path, started_at) = (Path::new("/srv/0").into(), tokio::time::Instant::now());
    let serve_queue = async {
        for index in 1..200 {
            tokio::time::sleep(MIN_TIMEOUT / 2).await;
            mount.record_latency(if index <= 20 { started_at.elapsed() } else { MIN_TIMEOUT / 2 });
        }
    };
    let error = tokio::select! {
        result = worker.run_job(&path, &UseProcessor(0), MIN_TIMEOUT, &mount, drop) => result.unwrap_err(),
        () = serve_queue => panic!("newer calls hide the hang"),
    };
    assert_eq!(error.kind(), ErrorKind::TimedOut);
    assert!((1100..1200).contains(&started_at.elapsed().as_millis()), "{:?}", started_at.elapsed());
}

#[test]
fn launcher_refuses_a_process_with_other_threads() {
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || receiver.recv());
    let error = std::thread::spawn(serve_workers).join().unwrap().unwrap_err();
    assert!(error.to_string().contains("without other threads"), "{error}");
}

#[tokio::test]
async fn process_that_reuses_the_id_of_an_exited_worker_is_not_killed() {
    let mut process = Command::new("sleep").arg("600").spawn().unwrap();
    let (socket, pid) = (tokio::net::UnixStream::pair().unwrap().0, Pid::from_child(&process));
    Worker { socket: BufReader::new(socket), pid, is_busy: false }.kill().await;
    process::kill_process(pid, Signal::TERM).unwrap();
    assert_eq!(process.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
}
