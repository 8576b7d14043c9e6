//! One running cell.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, Border, Dot, Key, Now, Position, Tier, Vector};
use cellmesh_map::{CellSpec, Change};
use cellmesh_mesh::{Config, Identity, Mesh, Proof, RoundsConfig, Ticket};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Replica};
use cellmesh_resp::Reply;
use cellmesh_types::Command;

/// A pass over a range looks at one unit in this time, so a script can stop a keeper in the middle of one.
pub const PASS_PAUSE: Duration = Duration::from_secs(1);

pub struct Cell {
    pub disk: MemoryDisk,
    pub replica: Arc<Replica>,
    pub mesh: Mesh,
    /// What it has handed to consensus, and no step has committed yet.
    pub proposals: Vec<(Ticket, Change)>,
}

impl Cell {
    /// `run` must differ for each start. It names the actor, and the disk if that is empty.
    pub fn start(spec: &CellSpec, disk: MemoryDisk, run: u64, horizon: Duration, now: Now) -> Self {
        let replica_config = cellmesh_replica::Config { shards: 1, segment_bytes_min: 8192, ..Default::default() };
        let replica = Arc::new(disk.open(replica_config, Actor(run)).expect("the disk opens"));
        let (at_once, never) = (Duration::ZERO, Duration::from_hours(100_000));
        let config = Config {
            dial_stagger: at_once,
            reach_patience: at_once,
            return_delay: never,
            push_gap_max: at_once,
            proposal_timeout: never,
            attempt_timeout: never,
            retry_pause: Duration::from_millis(1),
            retry_pause_max: Duration::from_millis(1),
            rounds: RoundsConfig {
                horizon,
                rest: at_once,
                survey_gap: Duration::from_millis(1),
                units_per_step: 1,
                step_pause: PASS_PAUSE,
                survey_step_pause: at_once,
            },
            // Scripts hand maps to field cells themselves, with no seal.
            map_search: Duration::ZERO,
            ..Config::default()
        };
        let proof =
            if spec.tier == Tier::Core { Proof::CoreSecret(b"secret".into()) } else { Proof::Permit(Vec::new()) };
        let identity = Identity { spec: spec.clone(), seeds: Vec::new(), proof, place: 0, entropy: run };
        let mesh = Mesh::open(config, identity, replica.clone(), now).expect("the notes can be read");
        Self { disk, replica, mesh, proposals: Vec::new() }
    }

    /// Works on a key, unless the cell does not serve it. A change is saved, and its dot returned.
    pub fn with_key<T>(&self, key: &str, now: Now, work: impl FnOnce(&mut dyn Key) -> T) -> Option<(T, Option<Dot>)> {
        let executed = self.replica.execute(&[key.as_bytes()], Access::Write, now, |keys, _| work(keys[0])).ok()?;
        self.replica.settle().expect("the disk works");
        Some((executed.value, executed.dot))
    }

    /// Runs a command on one key.
    pub fn run(&self, line: &str, now: Now) -> Option<(Reply, Option<Dot>)> {
        let args: Vec<_> = line.split(' ').map(str::as_bytes).collect();
        let command = Command::find(args[0]).expect("a data command");
        self.with_key(line.split(' ').nth(1)?, now, |key| command.run(&args, &mut [key]))
    }

    /// What it claims to have seen of a key.
    pub fn known(&self, key: &str) -> Vector {
        let span = Border::around_key(Position::of(key.as_bytes()), key.as_bytes());
        self.replica.latest(&span).0.least(&span)
    }
}
