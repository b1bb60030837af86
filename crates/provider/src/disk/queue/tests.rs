use std::collections::HashMap;
use std::path::Path;

use proptest::prelude::*;

use super::*;

const WORKER_COUNT: usize = 32;

struct Fixture {
    queue: FairQueue,
    paths: HashMap<u64, Arc<Path>>,
    next_sequence: u64,
}

impl Fixture {
    fn new() -> Self {
        Self { queue: FairQueue::default(), paths: HashMap::new(), next_sequence: 0 }
    }

    fn push_task(&mut self, path: &str, deadline_round: Round, duration_seconds: u64) -> Rank {
        self.next_sequence += 1;
        let duration = Duration::from_secs(duration_seconds);
        let rank = Rank { deadline_round, duration, sequence: self.next_sequence };
        self.queue.update_task(Path::new(path), rank, true, 0);
        self.paths.insert(rank.sequence, Path::new(path).into());
        rank
    }

    fn start_task(&mut self) -> Option<(Arc<Path>, Round)> {
        let (rank, _) = self.queue.get_next_task()?;
        let path = self.paths.remove(&rank.sequence).unwrap();
        self.queue.update_task(&path, rank, false, 1);
        Some((path, rank.deadline_round))
    }

    fn release_worker(&mut self, path: &Path) {
        let started = Rank { deadline_round: Round(0), duration: Duration::ZERO, sequence: 0 };
        self.queue.update_task(path, started, false, -1);
    }

    /// Runs until hung tasks hold every worker, and returns the number of finished tasks.
    fn run_tasks(&mut self) -> usize {
        let mut finished_count = 0;
        while self.queue.worker_count < WORKER_COUNT
            && let Some((path, _)) = self.start_task()
        {
            if !path.to_string_lossy().contains("hung") {
                self.release_worker(&path);
                finished_count += 1;
            }
        }
        finished_count
    }
}

#[test]
fn earliest_deadline_overtakes_a_backlog() {
    let mut fixture = Fixture::new();
    for index in 0..1000 {
        fixture.push_task(&format!("/slots/{}", index % 100), Round(2400), 0);
    }
    for index in 0..100 {
        fixture.push_task(&format!("/slots/{index}"), Round(100), 0);
    }
    for _ in 0..100 {
        let (path, deadline_round) = fixture.start_task().unwrap();
        assert_eq!(deadline_round, 100);
        fixture.release_worker(&path);
    }
}

#[test]
fn task_of_a_directory_hides_no_earlier_task_below_it() {
    let mut fixture = Fixture::new();
    for (path, round) in [("/a", 4), ("/a/file", 2), ("/b", 1), ("/b/file", 5), ("/c/file", 3)] {
        fixture.push_task(path, Round(round), 0);
    }
    let paths = ["/a", "/a/file", "/d"].map(Path::new);
    assert_eq!(paths.map(|path| fixture.queue.has_tasks_below(path)), [true, false, false]);
    for expected in 1..=5 {
        let (path, deadline_round) = fixture.start_task().unwrap();
        assert_eq!(deadline_round, expected);
        fixture.release_worker(&path);
    }
}

#[test]
fn hung_file_with_earlier_deadlines_blocks_no_other_and_its_queue_can_be_cancelled() {
    let mut fixture = Fixture::new();
    let ranks: Vec<_> =
        (0..5000).map(|round| fixture.push_task("/slots/hung", Round(round), 0)).collect();
    fixture.push_task("/slots/intact", Round(9000), 0);
    assert_eq!(fixture.run_tasks(), 1);

    for &rank in &ranks[WORKER_COUNT..4999] {
        fixture.queue.update_task(Path::new("/slots/hung"), rank, false, 0);
    }
    assert_eq!(fixture.start_task().unwrap().1, 4999);
    assert!(fixture.start_task().is_none());
}

#[test]
fn hung_directory_blocks_no_other_in_every_layout() {
    let layouts: [fn(usize) -> String; 3] = [
        |index| format!("{index}"),
        |index| format!("{index}/data"),
        |index| format!("{}/{}/{index}", index % 16, index / 16 % 16),
    ];
    for format_name in layouts {
        let mut fixture = Fixture::new();
        for (directory, deadline_round) in [("/srv/hung", 1), ("/srv", 2), ("/mnt", 2)] {
            for index in 0..1000 {
                fixture.push_task(
                    &format!("{directory}/{}", format_name(index)),
                    Round(deadline_round),
                    0,
                );
            }
        }
        assert_eq!(fixture.run_tasks(), 2000);
    }
}

#[test]
fn slow_directory_with_earlier_deadlines_leaves_workers_for_another() {
    let mut fixture = Fixture::new();
    for index in 0..100 {
        fixture.push_task(&format!("/slow/{index}"), Round(1), 0);
        fixture.push_task(&format!("/fast/{index}"), Round(2), 0);
    }
    let fast_count = (0..WORKER_COUNT).filter(|_| fixture.start_task().unwrap().1 == 2).count();
    assert!(fast_count >= WORKER_COUNT / 4, "{fast_count}");
}

#[test]
fn file_that_was_slow_starts_last_among_equal_deadlines() {
    let mut fixture = Fixture::new();
    fixture.push_task("/slow", Round(2), 3);
    fixture.push_task("/fast", Round(2), 0);
    assert_eq!(&*fixture.start_task().unwrap().0, "/fast");
}

proptest! {
    #[test]
    fn every_task_starts_once_and_leaves_no_node(
        steps in prop::collection::vec(("/([abc]/){0,3}", 0..4u64, 0..3u8), 0..200),
    ) {
        let (mut fixture, mut running, mut released_count) = (Fixture::new(), Vec::new(), 0);
        for (path, deadline_round, action) in &steps {
            fixture.push_task(path, Round(*deadline_round), 0);
            if *action > 0 {
                running.extend(fixture.start_task());
            }
            if *action > 1 {
                fixture.release_worker(&running.remove(0).0);
                released_count += 1;
            }
            prop_assert_eq!(fixture.queue.worker_count, running.len());
        }
        running.extend(std::iter::from_fn(|| fixture.start_task()));
        prop_assert_eq!(released_count + running.len(), steps.len());
        running.iter().for_each(|(path, _)| fixture.release_worker(path));
        prop_assert!(fixture.queue.children.is_empty() && fixture.queue.ready_children.is_empty());
    }
}

/// Each hung task destroys its worker, and the replacements arrive one at a time.
#[test]
fn directory_with_timeouts_leaves_the_new_workers_to_the_others_and_keeps_a_few() {
    let mut fixture = Fixture::new();
    for (directory, index) in
        ["hung", "intact"].iter().flat_map(|it| std::iter::repeat(it).zip(0..200))
    {
        fixture.push_task(&format!("/{directory}/{index}"), Round(1), 0);
    }
    (0..100).for_each(|index| fixture.queue.update_timeouts(format!("/hung/{index}").as_ref(), 1));
    let is_hung: Vec<_> =
        (0..64).map(|_| fixture.start_task().unwrap().0.starts_with("/hung")).collect();
    assert!(!is_hung[..48].contains(&true));
    assert!(is_hung[48..].contains(&true));
}
