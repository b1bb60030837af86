use proptest::prelude::*;

use super::*;

const LIMITS: TaskCounts = TaskCounts { running: 256, active: 32 };

/// Each task is its path and deadline.
type Queue = TaskQueue<(String, Round)>;

fn push_task(queue: &mut Queue, path: &str, deadline_round: Round) {
    queue.push_task(Path::new(path), deadline_round, (path.to_owned(), deadline_round));
}

fn start_tasks(queue: &mut Queue) -> Vec<(String, Round)> {
    std::iter::from_fn(|| queue.start_task()).collect()
}

/// Runs until no task can start, and returns the number of finished tasks.
fn run_queue(queue: &mut Queue, is_hung: impl Fn(&str) -> bool) -> usize {
    let mut finished_count = 0;
    while let Some((path, _)) = queue.start_task() {
        if is_hung(&path) {
            queue.mark_stalled(Path::new(&path));
        } else {
            queue.finish_task(Path::new(&path), false, Duration::ZERO);
            finished_count += 1;
        }
    }
    finished_count
}

#[test]
fn earliest_deadline_overtakes_a_backlog() {
    let mut queue = Queue::new(LIMITS);
    for index in 0..1000 {
        push_task(&mut queue, &format!("/slots/{}", index % 100), Round(2400));
    }
    for index in 0..100 {
        push_task(&mut queue, &format!("/slots/{index}"), Round(100));
    }
    for _ in 0..100 {
        let (path, deadline_round) = queue.start_task().unwrap();
        assert_eq!(deadline_round, 100);
        queue.finish_task(Path::new(&path), false, Duration::ZERO);
    }
}

#[test]
fn hung_file_holds_one_thread_and_its_queue_can_be_cancelled() {
    let mut queue = Queue::new(LIMITS);
    (0..5000).for_each(|round| push_task(&mut queue, "/slots/hung", Round(round)));
    push_task(&mut queue, "/slots/intact", Round(9000));
    assert_eq!(run_queue(&mut queue, |path| path == "/slots/hung"), 1);
    assert_eq!(queue.counts(), TaskCounts { running: 1, active: 0 });

    assert_eq!(queue.extract_tasks(|task| task.1 < 4999).len(), 4998);
    queue.finish_task(Path::new("/slots/hung"), true, Duration::ZERO);
    assert_eq!(start_tasks(&mut queue), [("/slots/hung".into(), Round(4999))]);
}

#[test]
fn hung_directory_leaves_threads_for_an_idle_one_in_every_layout() {
    let layouts: [fn(usize) -> String; 3] = [
        |index| format!("{index}"),
        |index| format!("{index}/data"),
        |index| format!("{}/{}/{index}", index % 16, index / 16 % 16),
    ];
    for format_name in layouts {
        let mut queue = Queue::new(LIMITS);
        for period in Round::iter(0..3) {
            for (directory, expected_count) in [("/srv", 1000), ("/srv/hung", 0)] {
                for index in 0..1000 {
                    push_task(&mut queue, &format!("{directory}/{}", format_name(index)), period);
                }
                assert_eq!(run_queue(&mut queue, |path| path.contains("hung")), expected_count);
            }
            queue.remove_unused_paths();
        }
        assert!(queue.counts().running <= LIMITS.running / 2);
    }
}

#[test]
fn new_sibling_of_a_common_ancestor_blocks_no_intact_directory() {
    let mut queue = Queue::new(LIMITS);
    (0..1000).for_each(|index| push_task(&mut queue, &format!("/srv/hung/{index}"), Round(0)));
    for path in ["/srv/intact/0", "/mnt/0", "/srv/intact/0"] {
        push_task(&mut queue, path, Round(0));
        assert_eq!(run_queue(&mut queue, |path| path.contains("hung")), 1);
    }
}

#[test]
fn slow_directory_with_earlier_deadlines_leaves_threads_for_another() {
    let mut queue = Queue::new(LIMITS);
    for index in 0..100 {
        push_task(&mut queue, &format!("/slow/{index}"), Round(1));
        push_task(&mut queue, &format!("/fast/{index}"), Round(2));
    }
    let fast_count = start_tasks(&mut queue).iter().filter(|task| task.1 == 2).count();
    assert!(fast_count >= LIMITS.active / 4, "{fast_count}");
}

#[test]
fn file_that_was_slow_starts_last_among_equal_deadlines() {
    let mut queue = Queue::new(LIMITS);
    push_task(&mut queue, "/slow", Round(1));
    queue.start_task();
    queue.finish_task(Path::new("/slow"), false, Duration::from_secs(1));
    push_task(&mut queue, "/slow", Round(2));
    push_task(&mut queue, "/fast", Round(2));
    assert_eq!(queue.start_task().unwrap().0, "/fast");
}

proptest! {
    #[test]
    fn every_task_runs_once_within_the_limits(
        steps in prop::collection::vec(("(/[abc]){0,3}", 0..4u64, 0..5u8), 0..200),
    ) {
        let limits = TaskCounts { running: 6, active: 3 };
        let (mut queue, mut running, mut started_count) = (Queue::new(limits), BTreeMap::new(), 0);
        for (path, deadline_round, action) in &steps {
            push_task(&mut queue, path, Round(*deadline_round));
            for (path, _) in start_tasks(&mut queue) {
                started_count += 1;
                prop_assert_eq!(running.insert(path, false), None);
            }
            let active = running.values().filter(|is_stalled| !**is_stalled).count();
            prop_assert_eq!(queue.counts(), TaskCounts { running: running.len(), active });
            prop_assert!(running.len() <= limits.running && active <= limits.active);
            match (action, running.first_entry()) {
                (0, _) => queue.remove_unused_paths(),
                (1, Some(mut entry)) if !entry.get() => {
                    entry.insert(true);
                    queue.mark_stalled(Path::new(entry.key()));
                }
                (2 | 3, Some(entry)) => {
                    let (path, is_stalled) = entry.remove_entry();
                    queue.finish_task(Path::new(&path), is_stalled, Duration::from_secs(*deadline_round));
                }
                _ => {}
            }
        }
        for (path, is_stalled) in running {
            queue.finish_task(Path::new(&path), is_stalled, Duration::ZERO);
        }
        prop_assert_eq!(started_count + run_queue(&mut queue, |_| false), steps.len());
        (0..2).for_each(|_| queue.remove_unused_paths());
        prop_assert!(queue.root.children.is_empty() && queue.queued_count() == 0);
    }
}
