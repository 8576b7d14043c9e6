//! The lanes of a link, and the connections that carry them.

/// An ordered stream of messages within a link. An earlier lane overtakes a later one, also in mid-message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The map, attachments and handovers.
    Control,
    /// Consensus on the map.
    Raft,
    /// Which writes are in reach. Reads wait while these are late, so no load may hold them up.
    Goals,
    /// Client requests and their replies. Somebody waits on these, so silence soon marks the link as stalled.
    Forward,
    /// The sync protocol's small messages.
    SyncControl,
    /// Keyspace notifications for another cell's subscribers.
    Notify,
    /// Keys that are read ahead of a backlog. They are paced like frames, and go before them.
    Fetch,
    /// Frames. They are paced to the link's measured rate, so that they fill no buffer on the way.
    SyncBulk,
    /// Stored rows for a new home.
    Fill,
    /// Records of a courier file, on their way from one core cell to a home.
    Courier,
}

impl Lane {
    /// Every lane, the most urgent first.
    pub const ALL: [Self; 10] = [
        Self::Control,
        Self::Raft,
        Self::Goals,
        Self::Forward,
        Self::SyncControl,
        Self::Notify,
        Self::Fetch,
        Self::SyncBulk,
        Self::Fill,
        Self::Courier,
    ];

    /// The lanes that a lossy link moves to a connection of their own.
    pub const URGENT: [Self; 3] = [Self::Goals, Self::Forward, Self::Fetch];
}

/// One of a link's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Carrier {
    First,
    Second,
}
