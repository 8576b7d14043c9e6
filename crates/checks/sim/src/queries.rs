//! Compares what each cell's indexes give with reading every key that it serves.

use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Key, Now, probe};
use cellmesh_map::Stretch;
use cellmesh_query::{Form, Pace, Positions, Query, Schema, Site, Step, Stop, Table};
use cellmesh_replica::{Access, Refusal, Replica};
use cellmesh_resp::Protocol;
use itertools::Itertools;

use crate::World;

/// The seeds whose cells have indexes. They are apart, since building those changes a run's timing.
pub const QUERY_SEEDS: Range<u64> = 900_000_000..1_000_000_000;

/// Each definition, with its queries.
const INDEXES: [(&str, [&str; 3]); 2] = [
    (
        "ON HASH SCHEMA m0 NUMERIC m1 TAG m2 TEXT",
        ["* LOAD 3 m0 m1 m2", "@m0:[(3,inf]|@m1:{1*} LOAD *", "-@m0:[0,9] LOAD *"],
    ),
    (
        "ON JSON SCHEMA $.n AS n NUMERIC $.list AS list NUMERIC",
        ["* LOAD 2 n list", "@list:[2,9] LOAD *", "@n:[1,inf] LOAD *"],
    ),
];

fn words(text: &str) -> Vec<&[u8]> {
    text.split(' ').map(str::as_bytes).collect()
}

/// Its steps pause wherever they can.
struct Bare<'a>(&'a Replica, Now);

impl Site for Bare<'_> {
    fn may_read(&self, _: &[u8]) -> bool {
        true
    }

    fn read(&mut self, key: &[u8], look: &mut dyn FnMut(&mut dyn Key)) -> Result<(), Refusal> {
        self.0.execute(&[key], Access::Browse, self.1, |keys, _| look(keys[0])).map(drop)
    }

    fn borrow(&mut self, _: usize) -> Result<(), Refusal> {
        Ok(())
    }

    fn pace(&mut self, _: usize, _: usize) -> Pace {
        Pace::Pause
    }
}

fn compare(query: &Query, Bare(replica, now): Bare, mut rest: Positions, keys: &[Blob]) -> Result<(), Stop> {
    let (mut site, mut indexed) = (Bare(replica, now), Table::default());
    while !rest.is_empty() {
        let mut step = Step::new(query, &mut site, now.unix_ms, usize::MAX);
        let view = step.view(replica, &rest, Vec::new())?;
        let is_all_indexed = view.unindexed.is_empty() && view.recent.is_empty();
        rest = step.judge(&view, &rest)?;
        let found = step.finish(Some(&view), usize::MAX)?;
        (is_all_indexed && found.count > 0).then(|| probe!("sim: an index alone finds keys"));
        indexed.join(query, found);
    }
    let mut step = Step::new(query, &mut site, now.unix_ms, usize::MAX);
    step.judge_keys(keys)?;
    let [indexed, read] = [indexed, step.finish(None, usize::MAX)?].map(|table| {
        let (count, rows) = table.finish(query);
        query.reply(count, rows, Protocol::Resp2)
    });
    assert_eq!(indexed, read, "an index differs from its keys");
    Ok(())
}

impl World {
    /// Gives every cell the indexes, and panics if one's answers are wrong.
    pub(crate) fn check_indexes(&mut self) {
        for cell in self.all() {
            let Some(process) = self.awake(cell) else { continue };
            let schemas =
                INDEXES.map(|(definition, _)| Arc::new(Schema::parse(&words(definition)).expect("it is valid")));
            process.replica.set_indexes(schemas.iter().map(|schema| schema.definition().clone()).collect());
            let stretches = process.view().served.iter().filter_map(Stretch::around);
            let served = Positions::from_iter(stretches.map(|stretch| stretch.start.0..=stretch.end.0));
            let keys = self.keys.all.iter().filter(|key| served.contains(&key.position.0));
            let keys = keys.map(|key| Blob::from(&*key.name)).collect_vec();
            for (schema, text) in schemas.iter().zip(INDEXES).flat_map(|(it, (_, texts))| texts.map(|text| (it, text)))
            {
                let query = Query::parse(schema.clone(), Form::Aggregate, &words(text)).expect("it is valid");
                let compared = compare(&query, Bare(&process.replica, self.clock(cell)), served.clone(), &keys);
                assert!(matches!(compared, Ok(()) | Err(Stop::Refused(_))), "{compared:?}");
            }
            self.follow_replica(cell);
        }
    }
}
