use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::AtomicBool;

use tokio::task::JoinSet;

use super::*;

const PROOF_WINDOW: WindowId = WindowId { volume_id: None, is_proof: true };

fn build_backlog(directories: &[&'static str]) -> Backlog<&'static str> {
    let mut backlog = Backlog::default();
    for &name in directories {
        backlog.add_requests(Path::new(name), vec![(Duration::ZERO, name); 50_000]);
    }
    backlog
}

#[test]
fn hung_volume_starts_one_window_of_its_proofs() {
    let mut backlog = build_backlog(&["/srv/a", "/srv/b"]);
    assert_eq!(
        std::iter::from_fn(|| backlog.start_request(PROOF_WINDOW_COUNT)).count(),
        PROOF_WINDOW_COUNT
    );
}

/// No proof of `/srv/a` ends.
#[test]
fn slow_directory_leaves_half_of_the_window_to_another() {
    let (mut backlog, mut counts) = (build_backlog(&["/srv/a", "/srv/b"]), HashMap::new());
    loop {
        let started =
            Vec::from_iter(std::iter::from_fn(|| backlog.start_request(PROOF_WINDOW_COUNT)));
        if counts.get("/srv/b") >= Some(&40_000) {
            break;
        }
        assert!(!started.is_empty(), "the slow directory has the whole window");
        for (path, name) in started {
            *counts.entry(name).or_insert(0) += 1;
            if name == "/srv/b" {
                backlog.finish_request(&path, Duration::ZERO);
            }
        }
    }
    assert_eq!(counts["/srv/a"], PROOF_WINDOW_COUNT / 2);
}

/// Each of 1,000 directories below `slow_parent` has 100 proofs of 1 s. Returns the milliseconds until
/// `/srv/z` has finished 3,000 proofs of 1 ms.
fn measure_intact_directory(slow_parent: &str, known_duration: Duration) -> u64 {
    let mut backlog = Backlog::default();
    for index in 0..1000 {
        let path = Path::new(slow_parent).join(index.to_string());
        backlog.add_requests(&path, vec![(known_duration, 1000); 100]);
    }
    backlog.add_requests(Path::new("/srv/z"), vec![(Duration::ZERO, 1); 3000]);
    let (mut running, mut now, mut intact_count) = (BinaryHeap::new(), 0, 0);
    while intact_count < 3000 {
        while let Some((path, milliseconds)) = backlog.start_request(PROOF_WINDOW_COUNT) {
            running.push((Reverse(now + milliseconds), path, milliseconds));
        }
        let (Reverse(end), path, milliseconds) = running.pop().unwrap();
        backlog.finish_request(&path, Duration::from_millis(milliseconds));
        (now, intact_count) = (end, intact_count + u64::from(milliseconds == 1));
    }
    now
}

#[test]
fn more_slow_directories_than_the_window_has_proofs_starve_no_intact_one() {
    let duration = measure_intact_directory("/srv/slow", Duration::ZERO);
    assert!(duration <= 3000 / 32 + 1, "{duration} ms with half of the window");
    let duration = measure_intact_directory("/srv", Duration::from_secs(1));
    assert!(duration <= 3000, "{duration} ms beside siblings that are known to be slow");
    let duration = measure_intact_directory("/srv", Duration::ZERO);
    assert!(duration <= 1000 * (1000 / 64 + 2) + 3000, "{duration} ms beside unknown siblings");
}

#[test]
fn backlog_is_empty_once_its_proofs_are_cancelled_or_finished() {
    let mut backlog = build_backlog(&["", "/srv", "/srv/a/b"]);
    let (path, _) = backlog.start_request(PROOF_WINDOW_COUNT).unwrap();
    assert_eq!(backlog.remove_requests(|_| true), 3 * 50_000 - 1);
    assert_eq!(backlog.start_request(PROOF_WINDOW_COUNT), None);
    backlog.finish_request(&path, Duration::from_secs(1));
    assert!(backlog.children.is_empty());
}

#[tokio::test(start_paused = true)]
async fn many_requests_check_for_their_cancellation_seldom_and_when_a_period_opens() {
    const REQUEST_COUNT: u32 = 50_000;
    let state = Arc::new((Admission::new().0, AtomicU32::new(0), AtomicBool::new(false)));
    let run_request = |_| {
        let state = state.clone();
        async move {
            let (admission, check_count, is_cancelled) = &*state;
            let is_cancelled = || (check_count.fetch_add(1, Relaxed), is_cancelled.load(Relaxed)).1;
            admission.run_until_cancelled(std::future::pending::<()>(), is_cancelled).await
        }
    };
    let tasks: JoinSet<_> = (0..REQUEST_COUNT).map(run_request).collect();
    let (admission, check_count, is_cancelled) = &*state;
    tokio::time::sleep(Duration::from_secs(100)).await;
    let repeated_count = check_count.load(Relaxed) - REQUEST_COUNT;
    assert!(repeated_count <= 100 * 1000, "{repeated_count} checks in 100 s");

    let opened_at = tokio::time::Instant::now();
    is_cancelled.store(true, Relaxed);
    admission.open_period();
    assert!(tasks.join_all().await.iter().all(Option::is_none));
    assert_eq!(opened_at.elapsed(), Duration::ZERO);
}

#[tokio::test]
async fn slow_files_start_last_and_directories_with_one_proof_share_a_group() {
    let files = [("/srv/a/1", 30), ("/srv/a/2", 10), ("/srv/b/1", 50), ("/srv/c/1", 20)];
    let group_files = |window_id| {
        group_requests(files.into(), move |&(path, milliseconds): &(&str, u64)| {
            (window_id, Path::new(path).into(), Duration::from_millis(milliseconds))
        })
    };
    let groups = group_files(PROOF_WINDOW).await;
    let list_paths = |directory: &str| {
        let group = &groups[&(PROOF_WINDOW, Path::new(directory).into())];
        Vec::from_iter(group.iter().map(|(_, file)| file.0))
    };
    assert_eq!(list_paths("/srv/a"), ["/srv/a/2", "/srv/a/1"]);
    assert_eq!(list_paths("/srv"), ["/srv/c/1", "/srv/b/1"]);
    assert_eq!(groups.len(), 2);
    let response_window = WindowId { is_proof: false, ..PROOF_WINDOW };
    assert_eq!(group_files(response_window).await.len(), 3, "responses keep their directories");
}

/// Responses arrive one at a time, and no response of `/srv/slow` ends but the first.
#[test]
fn response_overtakes_the_earlier_ones_of_a_slow_directory() {
    let (mut backlog, slow_path) = (Backlog::default(), Path::new("/srv/slow"));
    for _ in 0..1000 {
        backlog.add_requests(slow_path, vec![(Duration::ZERO, "slow")]);
        backlog.start_request(RESPONSE_WINDOW_COUNT);
    }
    backlog.add_requests(Path::new("/srv/z"), vec![(Duration::ZERO, "intact")]);
    backlog.finish_request(slow_path, Duration::from_secs(3));
    assert_eq!(backlog.start_request(RESPONSE_WINDOW_COUNT).unwrap().1, "intact");
}

/// The runtime has one thread, and a response is a task that is spawned later.
#[tokio::test]
async fn grouping_of_many_proofs_yields_to_a_response() {
    let located_count = Arc::new(AtomicU32::new(0));
    let task_count = located_count.clone();
    let grouping = tokio::spawn(group_requests(vec![(); 50_000], move |()| {
        task_count.fetch_add(1, Relaxed);
        (PROOF_WINDOW, Path::new("/srv/file").into(), Duration::ZERO)
    }));
    let count = tokio::spawn(async move { located_count.load(Relaxed) }).await.unwrap();
    assert!(count < 1000, "the response has waited for {count} proofs");
    assert_eq!(grouping.await.unwrap().values().flatten().count(), 50_000);
}
