//! What has become of each job of one queue.

use cellmesh_crdt::probe;
use itertools::Itertools;

/// What a push's client was told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Push {
    Uncertain,
    Saved,
    Refused,
}

pub(super) struct Ledger {
    pub name: &'static str,
    /// By job, with how often each was given.
    jobs: Vec<(Push, usize)>,
    /// The jobs before this one may have gone with a disk, or come back with one.
    first_checked: usize,
    /// The elements that pops may have taken whose cells then died, or that keep no pledge.
    pub excused_losses: usize,
    /// Whether its homes may have been cut apart, or a field cell may have decided by itself.
    pub may_have_two_winners: bool,
}

impl Ledger {
    pub fn new(name: &'static str) -> Self {
        Self { name, jobs: Vec::new(), first_checked: 0, excused_losses: 0, may_have_two_winners: false }
    }

    pub fn is_list(&self) -> bool {
        self.name.ends_with("list")
    }

    /// The command that shows all of it.
    pub fn listing(&self) -> String {
        format!("{} {} 0 -1", if self.is_list() { "LRANGE" } else { "ZRANGE" }, self.name)
    }

    /// Gives the number of the next job, and its element.
    pub fn new_job(&mut self, padding_bytes: usize) -> (usize, String) {
        self.jobs.push((Push::Uncertain, 0));
        (self.jobs.len() - 1, format!("#{}:{}", self.jobs.len() - 1, "x".repeat(padding_bytes)))
    }

    pub fn note_push(&mut self, job: usize, push: Push) {
        self.jobs[job].0 = push;
    }

    /// Takes the text of a pop's reply that a client has read, and returns whether that has any job.
    pub fn note_given(&mut self, reply: &str) -> bool {
        jobs_in(reply).inspect(|job| self.jobs[*job].1 += 1).count() > 0
    }

    pub fn excuse_all(&mut self) {
        self.first_checked = self.jobs.len();
    }

    /// Takes the text of its listing, once all is settled.
    pub fn check(&self, queued: &str) {
        let (name, queued, mut lost) = (self.name, jobs_in(queued).counts(), Vec::new());
        for (job, (push, given_count)) in self.jobs.iter().enumerate().skip(self.first_checked) {
            let count = given_count + queued.get(&job).unwrap_or(&0);
            assert!(count == 0 || *push != Push::Refused, "a refused job shows: {job} of {name}");
            assert!(
                count <= 1 || self.may_have_two_winners,
                "a job comes twice: {job} of {name}, given {given_count} times"
            );
            lost.extend((count == 0 && *push == Push::Saved).then_some(job));
        }
        assert!(
            lost.len() <= self.excused_losses,
            "jobs are lost: {lost:?} of {name}, and {} may be",
            self.excused_losses
        );
        let has_given = self.jobs[self.first_checked..].iter().any(|(_, given_count)| *given_count > 0);
        (has_given && self.excused_losses == 0).then(|| probe!("sim: no job of a queue may be lost"));
    }
}

fn jobs_in(text: &str) -> impl Iterator<Item = usize> {
    text.split('#').skip(1).filter_map(|rest| rest.split_once(':')?.0.parse().ok())
}
