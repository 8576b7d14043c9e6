//! What cells say on the control lane. It is plain data, and [`message`](crate::message) encodes it.

pub(crate) mod fleet;
pub(crate) mod lost_values;
pub(crate) mod parts;
pub(crate) mod settings;
pub(crate) mod stock;
pub(crate) mod warrants;

use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Packed, Spans};
use cellmesh_map::{Awaited, Claim, Diff, DiskId, Report, Version};
use serde::{Deserialize, Serialize};

use crate::wire::parts::{Bundle, Footing, Mark, Petition, ProposalError, Question, Reading, Seal, Stamp, Standing};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The first message on a link, but for lost maps.
    Hello {
        disk: DiskId,
        map: Option<Stamp>,
        /// The furthest that the sender has seen the receiver's disk get.
        your_mark: Option<Mark>,
    },
    /// The sender now has this map.
    Have(Stamp),
    /// The sender now has this map, which the diff leads to. Between core cells it needs no seal.
    Diff(Stamp, Diff, Option<Seal>),
    /// A whole map from a lost history, with decisions that the sender's present one lacks.
    LostMap(Diff, Option<Seal>),
    /// Whether the sender wants diffs, as at first, or only to be told of each version.
    Follow(bool),
    /// The sender needs the whole map, as when the last diff did not lead there.
    Resend,
    /// All that the sender attaches to the receiver for. It replaces the last such message.
    Attach {
        spans: Spans,
        /// Over how many links the sender reaches a home for all that it holds, if it does.
        hops: Option<u8>,
    },
    /// The sender's disk has come this far.
    Mark(Mark),
    /// The disks of these field cells have come this far.
    MarksOfOthers(Vec<(CellId, Mark)>),
    /// What time is it? The sender asks at this uptime of its own.
    AskTime(Duration),
    /// The answer to the question that was asked at that uptime.
    Time(Duration, Reading),
    /// The sender's answer would now be a different one.
    TimeChanged,
    /// What do you know of these ranges?
    Ask(Vec<Question>),
    /// What the sender knew when it came to this footing, and what the asker had confirmed to it there.
    Tell(Bundle<(Question, Footing)>, #[serde(with = "Packed")] Knowledge),
    /// Say when your disk covers what I know under these replica lists. I am leaving them, or would attach to you.
    Cover(Bundle<Claim>),
    /// The sender's disk covers that.
    Covered(Vec<Claim>),
    /// The sender's load, for the balancer, or none once it reports to another voter.
    Report(Option<Report>),
    /// Have the voters decide this.
    Propose(u64, Petition),
    /// What became of that proposal.
    Outcome(u64, Result<Version, ProposalError>),
    /// Who is linked, and whose writes are unsent.
    Fleet(fleet::Message),
    /// About the purses of stock keys.
    Stock(stock::Message),
    /// Answers to roll calls, on their way to the keepers. Each bundle is of one replica.
    Reports(Vec<Bundle<parts::Report>>),
    /// What keeps the sender from passing writes on. It replaces the last such message.
    Standing(Standing),
    /// These awaited field cells know of no decision that the map lacks. It replaces the last such message.
    Heard(Awaited),
    /// About payloads that damage took.
    LostValues(lost_values::Message),
    /// About the cluster's settings.
    Settings(settings::Message),
    /// About whether a core cell is in service.
    Warrants(warrants::Message),
}
