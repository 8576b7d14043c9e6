//! Makes a script from a seed: a random one with its own mix of faults, or a mutant of the known cases.

use std::sync::LazyLock;

use itertools::Itertools;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::{Action, Script, Step};

pub type Random = Xoshiro256PlusPlus;

/// A case that random steps seldom reach.
pub struct KnownCase {
    /// Its steps.
    pub script: Script,
    /// The rare path that it was kept for, if it once showed a bug there.
    pub probe: Option<&'static str>,
}

/// Those of `known_cases.txt`.
pub static KNOWN_CASES: LazyLock<Vec<KnownCase>> = LazyLock::new(|| {
    let case = |text: &'static str| {
        let script = text.lines().filter(|line| !line.starts_with('#')).join("\n");
        let probe = text.lines().find_map(|line| line.strip_prefix("# reaches: "));
        (!script.is_empty()).then(|| KnownCase { script: script.parse().expect("a known case is a script"), probe })
    };
    include_str!("known_cases.txt").split("\n\n").filter_map(case).collect()
});

/// A seed takes each family or leaves it out, since many faults at once can hide what one would show.
const FAMILIES: &[&[(Action, u32)]] = &[
    &[(Action::Cut, 3), (Action::CutOneWay, 2), (Action::Connect, 3), (Action::Heal, 3), (Action::Reset, 2)],
    &[(Action::Isolate, 4), (Action::Heal, 4), (Action::Connect, 2), (Action::Days, 1)],
    &[(Action::Crash, 2), (Action::Start, 5), (Action::Restart, 3), (Action::Pause, 1)],
    &[(Action::Split, 3), (Action::Move, 5), (Action::Priority, 1)],
    &[(Action::Hold, 4), (Action::Release, 3)],
    &[(Action::Stray, 4), (Action::Tidy, 3)],
    &[(Action::Clock, 2)],
    &[(Action::Ask, 16), (Action::Chat, 4), (Action::Transact, 4)],
    &[(Action::Wipe, 1)],
    &[(Action::Backup, 3), (Action::Restore, 2)],
    &[(Action::Fill, 1), (Action::FailSync, 1), (Action::Repair, 3), (Action::Restart, 2)],
    &[(Action::Drain, 1), (Action::Retire, 1), (Action::Admit, 3)],
];

const WRITES: &[(Action, u32)] =
    &[(Action::Add, 14), (Action::Assign, 5), (Action::Remove, 5), (Action::Delete, 2), (Action::Burst, 2)];

/// The longest pause between two steps, in milliseconds. Short ones land faults inside exchanges.
const PAUSES_MS: [usize; 5] = [2, 20, 200, 1500, 6000];

impl Script {
    /// The script of a seed.
    pub fn from_seed(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let mut mix = WRITES.to_vec();
        for family in FAMILIES {
            let boost = [0, 0, 1, 3][random.random_range(0..4)];
            mix.extend(family.iter().map(|&(action, weight)| (action, weight * boost)));
        }
        let mut steps = Steps { pause_ms_max: PAUSES_MS[random.random_range(0..PAUSES_MS.len())], mix, random };
        Self { seed, ..if seed.is_multiple_of(3) { steps.mutant() } else { steps.script() } }
    }
}

struct Steps {
    random: Random,
    mix: Vec<(Action, u32)>,
    pause_ms_max: usize,
}

impl Steps {
    fn script(&mut self) -> Script {
        let random = &mut self.random;
        let (cores, fields, is_large) =
            (random.random_range(1..=5), random.random_range(0..=3), random.random_ratio(1, 6));
        let [keys, members] = if is_large { [40, 30] } else { [7, 3] }.map(|most| random.random_range(1..=most));
        let copies = random.random_range(1..=3).max(random.random_range(1..=2));
        let steps = (0..random.random_range(10..120)).flat_map(|_| [self.step(), self.pause()]).collect();
        Script { seed: 0, cores, fields, copies, keys, members, steps }
    }

    fn mutant(&mut self) -> Script {
        let [mut script, other] =
            [(); 2].map(|()| KNOWN_CASES.choose(&mut self.random).expect("there are some").script.clone());
        for _ in 0..self.random.random_range(0..10) {
            let at = self.random.random_range(0..script.steps.len());
            match self.random.random_range(0..6) {
                0 => script.steps[at] = self.pause(),
                1 => script.steps.swap(at, at.saturating_sub(1)),
                2 => script.steps[at].arguments[0] = self.random.random_range(0..8),
                3 => {
                    let from = self.random.random_range(0..other.steps.len());
                    script.steps.splice(at..at, other.steps[from..].iter().copied());
                }
                _ => drop(script.steps.splice(at..at, [self.step(), self.pause()])),
            }
        }
        script
    }

    fn step(&mut self) -> Step {
        let (action, _) =
            *self.mix.choose_weighted(&mut self.random, |(_, weight)| *weight).expect("writes have weight");
        let second_max = if action == Action::Pause { 8000 } else { 60 };
        Step { action, arguments: [840, second_max, 60].map(|most| self.random.random_range(0..most)) }
    }

    fn pause(&mut self) -> Step {
        let most = if self.random.random_ratio(1, 15) { 6000 } else { self.pause_ms_max };
        Step { action: Action::Wait, arguments: [self.random.random_range(0..=most), 0, 0] }
    }
}
