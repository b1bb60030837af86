use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use super::*;
use crate::test_support::wait_until;

const GROUP_REQUEST_COUNT: usize = 30_000;

/// The requests below `GROUP_REQUEST_COUNT` never get a worker.
#[tokio::test(start_paused = true)]
async fn hung_directory_starts_one_window_and_the_proofs_of_copied_files() {
    let (dispatcher, started) = (Arc::<Dispatcher>::default(), Arc::new(Mutex::new(Vec::new())));
    let senders: Vec<watch::Sender<_>> =
        Vec::from_iter((0..2 * GROUP_REQUEST_COUNT).map(|_| watch::Sender::default()));
    let build_group = |first: usize| {
        let requests = (first..first + GROUP_REQUEST_COUNT).rev();
        requests
            .map(|request| Withheld { request, changes: senders[request].subscribe() })
            .collect()
    };
    let serve = |(request, permit): (usize, _)| {
        started.lock().push(request);
        async move {
            let _permit = permit;
            if request < GROUP_REQUEST_COUNT {
                std::future::pending().await
            }
        }
    };
    let (groups, is_closed) = ([0, GROUP_REQUEST_COUNT].map(build_group), AtomicBool::new(false));
    let admission =
        dispatcher.spawn_in_windows(groups.into(), (), |_| is_closed.load(Relaxed), serve);
    let check = async {
        tokio::time::sleep(100 * COPY_CHECK_INTERVAL).await;
        assert_eq!(started.lock().len(), GROUP_REQUEST_COUNT + WINDOW_REQUEST_COUNT);
        assert_eq!(dispatcher.count_withheld(), GROUP_REQUEST_COUNT - WINDOW_REQUEST_COUNT);
        senders[20_000].send_replace(None);
        wait_until(|| started.lock().last() == Some(&20_000)).await;
        is_closed.store(true, Relaxed);
        dispatcher.notify_new_period();
    };
    let both = async { tokio::join!(admission, check) };
    tokio::time::timeout(Duration::from_secs(3600), both).await.unwrap();
    assert_eq!(started.lock().len(), GROUP_REQUEST_COUNT + WINDOW_REQUEST_COUNT + 1);
    assert_eq!(dispatcher.count_withheld(), 0);
}

#[test]
fn slow_files_start_last_and_directories_with_one_file_share_a_window() {
    let build_entry = |path: &str, seconds: &[u64]| {
        let items = seconds.iter().map(|&second| (Duration::from_secs(second), second));
        (Path::new(path).into(), items.collect())
    };
    let entries = [("/a", &[3, 1, 2][..]), ("/b/0", &[5]), ("/b/1", &[4]), ("/b/2", &[6, 7])];
    let mut groups = group_requests(entries.map(|(path, it)| build_entry(path, it)).into());
    groups.sort();
    assert_eq!(groups, [vec![3, 2, 1], vec![5, 4], vec![7, 6]]);
}
