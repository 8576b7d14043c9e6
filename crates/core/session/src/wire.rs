//! The work that cells forward, the answers that are no RESP, and users. It is plain data.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use cellmesh_ahead::Mode as ReadMode;
use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Knowledge, Packed, Position, Spans, Vector};
use cellmesh_map::{DiskId, Revision, Stretch, Version};
use cellmesh_query::{Form, Table};
use serde::{Deserialize, Serialize};

use crate::notify::wire::Publication;

/// The reply to the first three is RESP, ready for the client. The others name the type that their reply encodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    /// One data command, as its RESP request.
    Command(Blob),
    /// The same for one that reads, and so may wait for a fetch.
    Read(Blob, ReadMode),
    Script(Box<Script>),
    /// Looks for the reply that was saved under a token, served here or not: a [`Recalled`].
    Recall {
        attempt: Box<Attempt>,
        #[serde(deserialize_with = "cellmesh_forward::metered_list")]
        positions: Vec<Position>,
    },
    /// A [`Page`], and then whether the replica lacked an overdue write there, which 0.7 neither sends nor reads.
    Scan(Box<Scan>),
    /// A [`ChangesPage`].
    Changes(Box<Changes>),
    /// All of these keys at one moment, so that a read over keys of several cells can run at one: a `Vec<KeyCopy>`.
    Copy(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Blob>, ReadMode),
    /// The JSON text for `MESH CONFLICTS`: a `String`.
    Conflicts(Blob, ReadMode),
    /// The position that halves a slot's data: an `Option<Position>`.
    Median(Stretch),
    /// Who has one actor's writes up to this one, in each of these stretches: a `Vec<Holding>`.
    Holdings(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<(Stretch, Dot)>),
    /// The JSON text for `MESH FLEET`: a `String`.
    Fleet,
    /// The arguments of a `MESH` command that changes the map, or questions to [pass on](crate::leaders::relay). Its reply is RESP.
    Change(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Blob>),
    /// Has the map put all of this key's hash tag in one slot. Its reply is RESP.
    Join(Blob),
    /// Whether the cell takes itself for the leader of these hash slots: a `bool`.
    Agrees(RangeInclusive<u16>),
    /// Whether it takes the asking cell for the leader of each of these: a `Vec<Option<Consent>>`. A `Vec<Noticed>` may follow.
    Leads(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Claim>),
    /// Has it list these hash slots to cluster clients that scan: an `Option<Walks>`, which protocol 6 lacks.
    Share(Share),
    /// A [`Found`], its time, and the same as after a [`Page`].
    Search(Box<Search>),
    /// A `Vec<Option<Grant>>`, with one for each bid.
    Bids(Box<Bids>),
    /// Has it send the asking cell its saved writes at once: a `()`.
    Hurry,
    /// Whether its clients' reads there have gone to the same replicas since it gave a cursor this memory: a `bool`.
    KeptReplicas(u64, #[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Stretch>),
    /// Keys whose decisions wait for a second home: a `Vec<Held>`, with one for each.
    Express(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Expressed>),
    /// Whether it has decided beside a decision that the asking cell could not confirm: a [`Rivalry`]. It had this disk then.
    Rivals(Option<DiskId>, #[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Doubted>),
    /// A step that it takes only as the leader of cluster clients there. The reply is that of the same work without this.
    Led(WalkStep),
    /// What it has shared out to this cell, for the scans that may still go on: a `Vec<Stretch>`.
    SharedOut(CellId),
    /// From protocol 8 on: whether the replica has these writes whole, at each of these positions: a `bool`.
    Has(Vector, #[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Position>),
    /// From protocol 8 on: writes of the asking cell that it is about to show to cluster clients, though no other home has them: a `()`.
    Notice(Box<Knowledge>),
    /// From protocol 8 on: its last increments of each of these counters, once it has that write of its deadline: a `Vec<Vector>`.
    Stragglers(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<(Blob, Dot)>),
    /// From protocol 8 on: what has become of these [claims](crate::work::Claim) of its clients: a `Vec<Fate>`.
    Fates(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Ticket>),
    /// From protocol 8 on: which of these it has taken too, once that is known: an `Option<Vec<bool>>`.
    Takes(Box<Elements>),
    /// From protocol 8 on: to keep these pledges of the asking cell, which is drained: a `()`.
    Pledges(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Blob>),
    /// From protocol 8 on: has it save a [`Carbon`](cellmesh_replica::Carbon) of the asking cell: a `bool`, which says whether it has.
    Carbon(Blob),
    /// From protocol 9 on: has it send the asking home these keys of its decision by express, up to that write: a `()`.
    SendResult(Dot, #[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Blob>),
    /// From protocol 9 on: to put the increments among these writes under this counter's deadline, once it has them all: a `()`.
    ClaimStragglers(Box<(Blob, Vector)>),
    /// From protocol 9 on: whether its cluster clients have deleted these keys without seeing these writes: a `Vec<Deletions>`.
    Deletions(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<(Blob, Dot)>),
}

/// What a home says of one of those writes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Deletions {
    pub unaware: Vec<Deletion>,
    /// Whether it has the write, so that no more can come.
    pub is_final: bool,
}

/// A cluster client's deletion of a key, and the value of its note.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Deletion {
    /// No earlier write of its cell there reaches this one.
    pub dot: Dot,
    pub seen: Vector,
    pub unix_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WalkStep {
    Scan(Box<Scan>),
    Search(Box<Search>),
    Changes(Box<Changes>),
    /// Of a key that the walk has listed.
    Delete(Blob),
}

/// An unconfirmed decision's write to one key, and the writes of core cells that it saw there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Doubted {
    pub position: Position,
    pub dot: Dot,
    pub seen: Vector,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Rivalry {
    /// It has not, and never will.
    None,
    Possible,
    NotYetKnown,
}

/// What has become of one look of a waiting pop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fate {
    Open,
    /// Its client has had the reply, or its cell has died with that.
    Given,
    /// No client will ever get what it has taken.
    Orphan,
}

/// What an unconfirmed pop has taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Elements {
    /// The disk that the asked cell had then, if it was a home.
    pub disk: Option<DiskId>,
    pub pop: Doubted,
    /// The hashes of their units' names.
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub elements: Vec<u64>,
}

/// A key that its leader sends past the link's backlog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Expressed {
    pub key: Blob,
    /// The last write that is waited for.
    pub dot: Dot,
    pub cargo: Cargo,
    /// Whether decisions join it to the key before it, so that both are merged or neither.
    pub is_joined: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Cargo {
    /// The leader only asks what the home has.
    Nothing,
    /// See [`cellmesh_ahead::Excerpts`].
    Excerpt(Blob),
    /// The home is to fetch the key.
    TooLarge,
}

/// What a home has of a key.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Held {
    pub known: Vector,
    /// How far its disk has the writes of the actor that was asked about.
    pub saved_sequence: u64,
    /// Whether it has fetched a key that is too large for an excerpt. It may still wait for those that are joined to it.
    pub is_fetched: bool,
}

/// What a home asks of another, so as to run deciding work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bids {
    /// Stands for one run of the asking cell.
    pub run: Actor,
    /// It rises within the run.
    pub number: u64,
    pub map_version: Version,
    pub term: Duration,
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub bids: Vec<Bid>,
    /// Where it gives up what its earlier messages were promised.
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub released: Vec<Stretch>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Bid {
    pub stretch: Stretch,
    pub kind: BidKind,
    /// When the oldest work came that waits for it, by the cluster's clock. It only says whose turn it is.
    pub waits_since_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BidKind {
    Renewal,
    Takeover,
    /// A takeover for work that cannot go to a home that comes before the bidder.
    Needed,
}

/// A home's promise of a stretch, for one term.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    /// It stays the same for as long as the home has promised no part of the stretch to another.
    pub streak: (Actor, u64),
    /// Whether all that its earlier runs may have promised has ended.
    pub is_sure: bool,
    /// Whether it serves the stretch, and its disk takes writes.
    pub takes_copies: bool,
    /// Whether a token's decision that it has made there is unconfirmed.
    pub has_doubts: bool,
    /// Whether this run of it may ever have decided there. If not, a leader need not wait for its writes.
    pub may_have_led: bool,
    /// What it has there, unless it only renews a promise.
    pub known: Option<Knowledge>,
}

/// Commands that run with all their keys locked, and are saved as one record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Script {
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub steps: Vec<Step>,
    /// Whether the reply is the array of all replies, or that of the only step.
    pub is_transaction: bool,
    /// With a token, the reply is saved in the same record, and a repeat only returns it.
    pub attempt: Option<Attempt>,
    pub reads: Reads,
    /// The key that the cell must lead to run it.
    pub decided_at: Option<Position>,
    /// Whether its messages come back [with its reply](Publication::attach), for the client's cell to send.
    /// From protocol 7 on, those of every forwarded script do.
    #[serde(skip, default = "forwarded")]
    pub returns_messages: bool,
    /// It runs only if each of these keys is as it was found.
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub watched: Vec<(Blob, Option<Sighting>)>,
    /// The uptime at which it is undone, if it runs on its connection's thread. Nothing can be sent meanwhile.
    #[serde(skip)]
    pub ends_by: Option<Duration>,
    /// Its session's later commands do not wait for it where this is local, so its reach cannot grow there.
    #[serde(skip)]
    pub passed: Option<std::sync::Arc<cellmesh_forward::Table>>,
    /// At its client's cell, if it has programs: tells the connection that one has turned out to publish.
    #[serde(skip)]
    pub publishes: Option<std::sync::Arc<std::sync::atomic::AtomicBool>>,
}

fn forwarded() -> bool {
    true
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// A data command, as its RESP request.
    Command(Blob),
    /// The RESP3 reply of a command that the connection answered itself, such as `PING`.
    Answered(Blob),
    Program(Box<Program>),
    /// A message, with the number of its subscribers at the client's cell.
    Publish(Box<Publication>, usize),
    /// Its reply encodes an `Option<Sighting>` of this key.
    Watch(Blob),
    /// It comes last, and has no reply. Beside the hash tags of the script's keys, its programs may use only these stretches.
    /// For a key beyond them it is sent back.
    Reach(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Stretch>),
    /// It comes first, and has no reply. The asking cell cannot use the homes that come before this one, which is to take the lease.
    Insist,
    /// From protocol 7 on, and with no reply: an earlier write of the connection, which a pushed element may name.
    After(Box<cellmesh_types::Precedent>),
    /// From protocol 8 on. It comes last, and has no reply. What the script's waiting pop takes is kept until this claim is settled.
    Claim(Ticket),
    /// From protocol 8 on, and with no reply: the client's cell knows that a program publishes, though no text says so.
    Publishes,
    /// From protocol 8 on, and with no reply: the first key of a program that declares none. It counts as declared.
    FirstKey(Blob),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The revision that made it. One that was removed and made again is another user.
    pub made: Revision,
    pub rules: String,
    /// Their hashes, the latest last.
    pub passwords: Vec<Blob>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Scan {
    /// The step ends with this, or earlier.
    pub stretch: Stretch,
    /// About how many keys to look at.
    pub count: usize,
    /// About how many hidden keys a listing may pass beside those.
    pub hidden_max: usize,
    pub filter: Filter,
    pub purpose: Purpose,
    /// Whether it must wait while a backlog lies in the stretch.
    pub is_strict: bool,
    /// The revision of the `MESH FLUSH` that the asking cell goes by, or 0.
    pub flush_revision: Revision,
}

/// Which of the keys that exist are wanted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Filter {
    pub pattern: Option<Blob>,
    /// A reply of `TYPE`, in any case.
    pub kind: Option<Blob>,
    pub has_conflicts: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    List,
    Count,
    Delete,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    /// The wanted keys if they were to be listed, and those that stay if they were to be deleted.
    pub keys: Vec<Blob>,
    pub wanted_count: usize,
    /// The keys that exist, or that were passed over by their names.
    pub seen_count: usize,
    /// The stored keys that do not exist, such as expired ones that a dark cell keeps from being deleted.
    pub hidden_count: usize,
    /// Where the next step starts, unless the ring has ended.
    pub next: Option<Position>,
    /// Whether the step was not taken, because of a backlog.
    pub is_put_off: bool,
}

/// What is asked. The query comes as the client's words, so one parser checks it everywhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Search {
    pub definition: Blob,
    pub form: Form,
    /// The arguments after the index's name, as a RESP request.
    pub words: Blob,
    /// Each lies in one range, by the asking cell's map.
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub stretches: Vec<Stretch>,
    pub scope: Scope,
    /// The patterns of the keys that the client's user may read, unless those are all.
    pub readable: Option<Patterns>,
    /// Rows come with their content if they are so many at most.
    pub shown_max: usize,
    /// The step pauses once its rows take this much.
    pub pause_bytes: usize,
    /// Whether it must wait while a backlog lies in the stretches.
    pub is_strict: bool,
    pub asks_how_far_behind: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Patterns(#[serde(deserialize_with = "cellmesh_forward::metered_list")] pub Vec<Blob>);

/// Which keys of the stretches a step judges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Scope {
    /// It hands back what is unindexed, unless that is little.
    Indexed,
    /// The same, in place of a replica that knew this much.
    InPlaceOf(#[serde(with = "Packed")] Knowledge),
    /// It reads every key where it has no index.
    All,
    Keys(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<Blob>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Found {
    pub table: Table,
    /// Where it has judged every key.
    pub judged: Vec<Stretch>,
    /// Where it has no index, whether it has judged the keys there or not.
    pub unindexed: Vec<Stretch>,
    /// If it hands those back: about how many bytes it has there, and what it knows of them.
    pub handed_back: Option<(u64, KnowledgeThere)>,
    /// Whether the step was not taken, because the replica lacks writes.
    pub is_put_off: bool,
    pub behind_seconds: u64,
    /// How long the step took. It follows as a second value, which 0.6 neither sends nor reads.
    #[serde(skip)]
    pub time: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct KnowledgeThere(#[serde(with = "Packed")] pub Knowledge);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub stretch: Stretch,
    /// Where in the stretch to start.
    pub from: Border,
    /// What the consumer has been told there. Without it, it is told nothing of what has happened so far.
    pub told: Option<Knowledge>,
    /// The most that the step may add to that. The pages of one range then leave one vector, and not one each.
    pub cap: Option<Vector>,
    pub pattern: Option<Blob>,
    pub count: usize,
    /// Whether the replica must first have all that is in its reach.
    pub is_strict: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ChangesPage {
    pub keys: Vec<Blob>,
    /// How many keys it looked at, matching or not.
    pub seen_count: usize,
    pub end: Border,
    /// What the consumer has been told up to `end`, unless that is as before.
    pub told: Option<Knowledge>,
    /// Where removals may be missing from `keys`.
    pub forgotten: Spans,
    pub source: Source,
}

/// The replica that answered a step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    pub cell: CellId,
    pub actor: Actor,
    /// A field cell may show writes that it has yet to send.
    pub is_field: bool,
    /// It differs from that of every other cell, and changes when another may have led cluster clients in this one's place.
    pub tenure: u64,
}

/// Which cells have some writes, as a neighbour [passes that on](crate::commands::far_homes).
#[derive(Serialize, Deserialize)]
pub(crate) struct FarQuestion {
    /// As in [`Work::Holdings`].
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub writes: Vec<(Stretch, Dot)>,
    /// The cells that have it already, so that it goes round no ring.
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub asked: Vec<CellId>,
    pub hops: u8,
}

/// What a cell knows of one actor's writes in one stretch, up to some write.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Holding {
    /// The cells that have them all on their disks.
    pub holders: Vec<CellId>,
    /// How far the cell's own copy goes.
    pub highest: u64,
    pub serves: bool,
    /// Whether the actor is the one that the cell writes as now.
    pub is_its_run: bool,
    /// Whether the actor's cell has lost a disk, and no operator has accepted that.
    pub may_be_lost: bool,
}

/// A token as one user gave it. Another user's may have the same text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Token {
    pub user: Blob,
    pub text: Blob,
    /// Whether it came to a cluster port, whose client may send it again to another cell.
    pub is_shared: bool,
}

/// One try of a write with a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub token: Token,
    /// A hash of its commands, which a repeat must match.
    pub digest: u64,
    /// The same of its messages. Only the cell that took the token has it, and that judges every repeat first.
    #[serde(skip)]
    pub digest_of_messages: Option<u64>,
    /// That of its binding, if it has one.
    pub ticket: Option<Ticket>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Recalled {
    Reply(Blob),
    /// This disk has not run it, and never will. It is unnamed while the cell cannot vouch for that.
    Missing(Option<DiskId>),
    /// This disk ran it and has lost it since, and no cell in reach has it.
    Dropped,
    /// From protocol 7 on: it has a reply, for a question that also names these positions, where its programs have found keys.
    Beyond(Vec<Position>),
}

/// Hash slots that the asking cell means to lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub hash_slots: RangeInclusive<u16>,
    pub is_takeover: bool,
    pub term: Duration,
}

/// A cell's word that it names the asking one for them, and has stopped leading them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Consent {
    /// For how long it has consented to no other.
    pub age: Duration,
    /// In a takeover just after its start, the only cells that are known to have no lease from an earlier run of it.
    pub released: Option<BTreeSet<CellId>>,
    /// In a takeover, what its replica has there, and what else it may have shown as their leader.
    pub merged: Knowledge,
    pub fetched: Knowledge,
}

/// Writes that a leader has given notice of, and the disk that it had then.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Noticed {
    pub writer: CellId,
    pub disk: Option<DiskId>,
    pub writes: Knowledge,
}

/// What one cell is to list, for a scan at another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Share {
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub stretches: Vec<Stretch>,
    /// Whether a walk begins there, and the earlier scans seem to have ended.
    pub is_new: bool,
}

/// How many walks of one cell have had their first page, and their last.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Walks {
    pub begun: u64,
    pub ended: u64,
}

/// One try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket {
    /// Stands for one run of the cell that took the token.
    pub run: u64,
    /// It rises within the run, from 1.
    pub number: u64,
}

/// The keys that some work reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reads {
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub keys: Vec<Blob>,
    pub mode: ReadMode,
}

/// What `WATCH` has found of a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    /// Who would have written, which names the cell and its run.
    pub actor: Actor,
    pub fingerprint: u64,
    /// The key's last change, or when it came into the cache. It shows one that was taken back.
    pub changed_at: u64,
}

/// What a client gave to `AUTH`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub name: Blob,
    pub password: Blob,
    /// That of the account by which the cell that passes them on has found them right.
    pub revision: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Program {
    pub source: Blob,
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub keys: Vec<Blob>,
    #[serde(deserialize_with = "cellmesh_forward::metered_list")]
    pub args: Vec<Blob>,
    pub is_write: bool,
    pub user: String,
    /// What that user may do, unless it is everything.
    pub rules: Option<String>,
}
