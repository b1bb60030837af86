use std::os::unix::process::ExitStatusExt;

use super::*;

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
    Worker { socket: BufReader::new(socket), pid, call_path: None }.kill().await;
    process::kill_process(pid, Signal::TERM).unwrap();
    assert_eq!(process.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
}
