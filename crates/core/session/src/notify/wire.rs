//! What a cell with subscribers and a replica of their keys say to each other.

use cellmesh_crdt::{Blob, Dot, Knowledge, Packed, Spans, Vector};
use cellmesh_map::Stretch;
use serde::{Deserialize, Serialize};

use crate::wire::Credentials;

/// Names one user's topic at the cell that has its subscribers. It is never reused there.
pub(super) type InterestId = u64;

/// From the cell with the subscribers.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// Announce the topic's changes in these spans too, starting with those that `since` does not cover.
    Listen {
        topic: Topic,
        login: Option<Credentials>,
        spans: Spans,
        since: Option<Knowledge>,
    },
    /// Answered by [`Tell::Ended`] for the part that was being announced.
    Stop(Spans),
    /// From a field cell to its uplink: send the topic's messages. Answered by [`Tell::Hearing`].
    Hear {
        topic: Topic,
        login: Option<Credentials>,
    },
    HearNoMore,
    Publish {
        publication: Publication,
        login: Option<Credentials>,
    },
    /// In place of `Hear`, from protocol 7 on: send the messages with their stamps.
    HearStamped {
        topic: Topic,
        login: Option<Credentials>,
        missed: Missed,
    },
    /// In place of `Publish`, from protocol 7 on.
    PublishStamped {
        stamp: Dot,
        publication: Publication,
        revision: Option<u64>,
        #[serde(deserialize_with = "cellmesh_forward::metered_list")]
        causes: Vec<(Stretch, Dot)>,
        login: Option<Credentials>,
    },
    /// The same for one that a field cell has sent to an earlier uplink.
    PublishAgain {
        stamp: Dot,
        publication: Publication,
        revision: Option<u64>,
        #[serde(deserialize_with = "cellmesh_forward::metered_list")]
        causes: Vec<(Stretch, Dot)>,
        /// How long ago it was published, at the least.
        age_ms: u32,
        login: Option<Credentials>,
    },
    /// From protocol 7 on: a topic that is heard has this many subscribers. At first it has one.
    Subscribers(u32),
    /// From protocol 7 on. Answered by [`Tell::Counted`].
    Count {
        #[serde(deserialize_with = "cellmesh_forward::metered_list")]
        channels: Vec<Blob>,
        login: Option<Credentials>,
    },
    /// From protocol 7 on, to a core cell.
    Lost {
        loss: Loss,
        login: Option<Credentials>,
    },
    /// From protocol 8 on, in place of `PublishStamped` and `PublishAgain`: a field cell's message whose predecessor was sent too.
    PublishNext {
        stamp: Dot,
        publication: Publication,
        revision: Option<u64>,
        #[serde(deserialize_with = "cellmesh_forward::metered_list")]
        causes: Vec<(Stretch, Dot)>,
        age_ms: u32,
        /// How long after that it was published.
        follows_ms: u32,
        login: Option<Credentials>,
    },
    /// From protocol 8 on, between core cells: the last stamp that has come of each run, with its age in milliseconds.
    Had {
        #[serde(deserialize_with = "cellmesh_forward::metered_list")]
        lasts: Vec<(Dot, u32)>,
        /// It may not know of runs that have been quiet for longer.
        known_ms: u64,
    },
    /// From protocol 8 on, to a new uplink: the topics that follow may have missed the messages of this many milliseconds.
    Away(u32),
}

/// A message that will not be sent. It comes before any later one of its run, and takes its turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub stamp: Dot,
    /// Without one, it stands for earlier messages on any channel too.
    pub channel: Option<Blob>,
    /// How long ago it was published, at the least.
    pub age_ms: u32,
}

/// The [recent](super::recent) messages that a new uplink is to send first.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Missed {
    /// How far earlier uplinks had come.
    pub heard: Vector,
    /// Only younger ones are wanted.
    pub within_ms: u32,
    /// Whether to refuse the topic if some beyond `heard` are kept no more.
    pub must_be_whole: bool,
}

/// From the replica.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Tell {
    /// Changes in the spans are announced from here on. If `is_gapless`, so were all after `since`.
    Begun {
        spans: Spans,
        is_gapless: bool,
    },
    Event(Event),
    /// No more is announced there. All that `told` covers was, and without it some changes were left out.
    Ended {
        spans: Spans,
        told: Option<Knowledge>,
    },
    /// The replica does not serve these spans.
    NotServed(Spans),
    /// The replica does not take the login, or no more topics from this cell.
    Denied,
    /// The events that follow may come from these writes, and none comes for the rest of them.
    Reached(#[serde(with = "Packed")] Knowledge),
    /// Whether the topic's messages are sent from here on.
    Hearing(bool),
    /// They are, with their stamps, and those come after these.
    HearingAfter(Vector),
    /// A message, with its stamp. One that has none is an `Event`.
    Published(Dot, Event),
    /// From protocol 7 on: the causes of the next message, or of the topic's recent ones as it begins to be heard.
    Causes(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<(Stretch, Dot)>),
    /// Each channel's subscribers at a core cell and its field cells. A field cell is told those at all other cells.
    Counted(#[serde(deserialize_with = "cellmesh_forward::metered_list")] Vec<usize>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Ask(InterestId, Ask),
    Tell(InterestId, Tell),
    /// This many bytes of batches have been taken in.
    Taken(usize),
    /// From protocol 7 on, to a field cell: whether more waits than the window has room for.
    Behind(bool),
}

/// One message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Publication {
    pub channel: Blob,
    pub text: Blob,
    /// The name of its publisher.
    pub user: String,
    /// That of the account that allowed it, if this cell knows.
    #[serde(skip)]
    pub revision: Option<u64>,
    /// Its publisher's last writes, which reads must show wherever it has passed.
    #[serde(skip)]
    pub causes: Vec<(Stretch, Dot)>,
    #[serde(skip)]
    pub publisher: PublisherId,
    /// How long after the last message of its run it was published, if it must wait for that.
    #[serde(skip)]
    pub follows_ms: Option<u32>,
    #[serde(skip)]
    pub content: Content,
}

/// What has a turn among a run's messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Content {
    #[default]
    Message,
    /// One that its user may no longer publish.
    Refused,
    /// One on its channel that will never come.
    Loss,
    /// The same on any channel. It stands for the earlier ones that have not come too.
    LossOfAll,
}

/// Names a message's connection at its cell. It crosses links in place of an [`InterestId`], which a cell of 0.7 sends as 0 and ignores.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PublisherId(pub u64);

impl PublisherId {
    pub fn new(connection: u64, has_told_before: bool) -> Self {
        Self(connection << 1 | u64::from(has_told_before))
    }

    pub fn connection(self) -> u64 {
        self.0 >> 1
    }

    /// Whether an earlier message of that connection had causes.
    pub fn has_told_before(self) -> bool {
        self.0 & 1 == 1
    }
}

/// A channel, or a pattern of channels.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Topic {
    pub is_pattern: bool,
    pub name: Blob,
    /// Whether it is for a [bell](super::bells), which hears only that a change has come.
    pub is_bell: bool,
}

/// One change to a key, or a message with its channel in place of the key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Event {
    pub key: Blob,
    pub name: Blob,
    pub is_message: bool,
}
