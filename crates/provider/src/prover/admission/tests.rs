use std::sync::atomic::AtomicBool;

use tokio::task::JoinSet;

use super::*;

fn build_backlog(directories: &[&'static str]) -> Backlog<&'static str> {
    let mut backlog = Backlog::default();
    for &name in directories {
        backlog
            .update_directory(&Path::new(name).into(), |_, queue| queue.extend(vec![name; 50_000]));
    }
    backlog
}

#[test]
fn hung_volume_starts_one_window_of_its_proofs() {
    let mut backlog = build_backlog(&["/srv/a", "/srv/b"]);
    assert_eq!(std::iter::from_fn(|| backlog.start_request()).count(), WINDOW_REQUEST_COUNT);
}

/// No proof of `/srv/a` ends.
#[test]
fn slow_directory_leaves_half_of_the_window_to_another() {
    let (mut backlog, mut counts) = (build_backlog(&["/srv/a", "/srv/b"]), HashMap::new());
    loop {
        let started = Vec::from_iter(std::iter::from_fn(|| backlog.start_request()));
        if counts.get("/srv/b") >= Some(&40_000) {
            break;
        }
        assert!(!started.is_empty(), "the slow directory has the whole window");
        for (path, name) in started {
            *counts.entry(name).or_insert(0) += 1;
            if name == "/srv/b" {
                backlog.update_directory(&path, |running_count, _| *running_count -= 1);
            }
        }
    }
    assert_eq!(counts["/srv/a"], WINDOW_REQUEST_COUNT / 2);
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
