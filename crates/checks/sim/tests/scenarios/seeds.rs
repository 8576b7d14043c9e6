//! The neighbourhood of the scripts: each seed drops, swaps and adds steps, and the same checks must hold.

use std::panic::catch_unwind;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::scripts::ALL;
use crate::stage::{Shape, Stage};
use crate::steps::steps_of;

/// Words with the number of cells that they take. A round's words take all.
const WORDS: [(&str, usize); 24] = [
    ("incr", 1),
    ("incr", 1),
    ("incr", 1),
    ("set", 1),
    ("del", 1),
    ("del", 1),
    ("sync", 2),
    ("sync", 2),
    ("sweep", 2),
    ("half", 2),
    ("talk", 2),
    ("dark", 1),
    ("hear", 1),
    ("commit", 1),
    ("restart", 1),
    ("split", 0),
    ("horizon", 0),
    ("open", 1),
    ("call", usize::MAX),
    ("round", usize::MAX),
    ("close", 1),
    ("work", 1),
    ("backup", 1),
    ("restore", 1),
];

fn perturbed(seed: u64) -> (Shape, Vec<String>) {
    let mut random = StdRng::seed_from_u64(seed);
    let script = ALL.choose(&mut random).expect("there are scripts");
    let mut steps = steps_of(script.steps).map(str::to_owned).collect_vec();
    let mut cells = (0..script.shape.homes + script.shape.fields + script.shape.spares).collect_vec();
    for _ in 0..random.random_range(1..12) {
        let [at, other] = [(); 2].map(|()| random.random_range(0..steps.len()));
        match random.random_range(0..8) {
            0 if steps.len() > 1 => drop(steps.remove(at)),
            1 => steps.swap(at, other),
            _ => {
                let (word, count) = WORDS.choose(&mut random).expect("there are words");
                cells.shuffle(&mut random);
                steps.insert(at + 1, format!("{word} {}", cells.iter().take(*count).join(" ")));
            }
        }
    }
    (script.shape, steps)
}

/// `SEEDS=1000..9000` runs others.
#[test]
fn scripts_with_steps_dropped_swapped_and_added() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split("..").map(|seed| seed.parse().unwrap()).collect_tuple().expect("a range of seeds");
    for seed in first..end {
        let (shape, steps) = perturbed(seed);
        let outcome = catch_unwind(|| {
            let mut stage = Stage::new(shape);
            steps.iter().for_each(|step| _ = stage.step(step));
            stage.finish();
        });
        assert!(outcome.is_ok(), "seed {seed} failed on {shape:?}: {}", steps.join("; "));
    }
}
