//! A map range: the positions between two neighbouring slot or hold borders, and their replica list.

use cellmesh_crdt::{CellId, Span};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::lost_homes::History;
use crate::{Rounds, Stretch, Version};

/// How far a replica has come in its life. Homes rank in this order in a range's tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Status {
    /// It serves the range.
    Active,
    /// It is being filled.
    Joining,
    /// It is handing over what it has.
    Leaving,
}

/// One entry of a replica list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The cell.
    pub cell: CellId,
    /// Whether it is one of the core copies.
    pub home: bool,
    /// How far it has come.
    pub status: Status,
    /// The version that listed it. A cell that is listed anew must be vouched for anew.
    pub since: Version,
    /// The version that let it serve though no home vouched for it, because the range had no other.
    pub founded: Option<Version>,
    pub(crate) changed: Version,
}

impl Member {
    /// Whether it is a home that can vouch for joiners and serve forwarded requests.
    pub fn is_active_home(&self) -> bool {
        self.home && self.status == Status::Active
    }

    /// Whether it is a home that a leaver must hand over to.
    pub fn is_staying_home(&self) -> bool {
        self.home && self.status != Status::Leaving
    }
}

/// A replica list, in order of name. Hundreds of cells may hold a range, so it knows where its few homes are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Member>", into = "Vec<Member>")]
pub(crate) struct Members {
    all: Vec<Member>,
    home_places: Vec<usize>,
}

impl Members {
    pub fn edit(&mut self, edit: impl FnOnce(&mut Vec<Member>)) {
        edit(&mut self.all);
        *self = std::mem::take(&mut self.all).into();
    }
}

impl From<Vec<Member>> for Members {
    fn from(all: Vec<Member>) -> Self {
        Self { home_places: all.iter().positions(|member| member.home).collect(), all }
    }
}

impl From<Members> for Vec<Member> {
    fn from(members: Members) -> Self {
        members.all
    }
}

/// A map range. It may split, and be [joined](crate::Change::JoinRanges) to its like.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// Its positions.
    pub stretch: Stretch,
    /// The version that last changed its replica list. Both halves of a split keep it.
    pub list_version: Version,
    /// The version that last announced another disk for one of its replicas.
    pub wiped: Version,
    /// How far collection has come.
    pub rounds: Rounds,
    pub(crate) history: History,
    /// The version that last changed anything here.
    pub changed: Version,
    /// The version that last changed its borders or removed a member: older cells need the whole list.
    pub(crate) rebuilt: Version,
    pub(crate) members: Members,
}

impl Range {
    pub(crate) fn new(stretch: Stretch, version: Version) -> Self {
        let (members, rounds) = Default::default();
        Self {
            stretch,
            list_version: version,
            wiped: 0,
            rounds,
            history: History::New,
            changed: version,
            rebuilt: version,
            members,
        }
    }

    /// Its positions, as a span between borders.
    pub fn span(&self) -> Span {
        self.stretch.span()
    }

    /// Its replicas, in order of name.
    pub fn members(&self) -> &[Member] {
        &self.members.all
    }

    /// Its core copies, whatever their status, in order of name.
    pub fn homes(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.members.home_places.iter().map(|place| &self.members.all[*place])
    }

    /// The homes that a leaver must hand over to, in order of name.
    pub fn staying_homes(&self) -> impl Iterator<Item = &CellId> {
        self.homes().filter(|member| member.is_staying_home()).map(|member| &member.cell)
    }

    /// The cell's entry, if it is listed.
    pub fn member(&self, cell: &CellId) -> Option<&Member> {
        self.find(cell).ok().map(|index| &self.members()[index])
    }

    /// The homes that serve it, in order of name.
    pub fn active_homes(&self) -> impl Iterator<Item = &CellId> {
        self.homes().filter(|member| member.is_active_home()).map(|member| &member.cell)
    }

    /// The version of the recovery that made one of its present homes serve, if any did. A first home is founded as it is listed.
    pub fn recovered_at(&self) -> Option<Version> {
        let recovery = |home: &Member| home.founded.filter(|founded| *founded > home.since || *founded == self.wiped);
        self.members().iter().filter_map(recovery).max()
    }

    fn find(&self, cell: &CellId) -> Result<usize, usize> {
        self.members().binary_search_by(|member| member.cell.cmp(cell))
    }

    /// Adds the entry, or replaces the one for the same cell.
    pub(crate) fn put(&mut self, member: Member) {
        match self.find(&member.cell) {
            Ok(index) => self.members.edit(|all| all[index] = member),
            Err(index) => self.members.edit(|all| all.insert(index, member)),
        }
    }

    /// Lists the cell anew.
    pub(crate) fn list(&mut self, cell: &CellId, home: bool, status: Status, version: Version) {
        self.put(Member { cell: cell.clone(), home, status, since: version, founded: None, changed: version });
        self.list_version = version;
    }

    pub(crate) fn edit_member(&mut self, cell: &CellId, version: Version, edit: impl FnOnce(&mut Member)) {
        if let Ok(index) = self.find(cell) {
            self.members.edit(|all| {
                edit(&mut all[index]);
                all[index].changed = version;
            });
            self.list_version = version;
        }
    }

    pub(crate) fn set_status(&mut self, cell: &CellId, status: Status, version: Version) {
        self.edit_member(cell, version, |member| member.status = status);
    }

    /// Makes the home active with whatever it has.
    pub(crate) fn found(&mut self, cell: &CellId, version: Version) {
        if self.history == History::New {
            self.history = History::Founded;
        }
        self.edit_member(cell, version, |member| (member.status, member.founded) = (Status::Active, Some(version)));
    }

    pub(crate) fn remove(&mut self, cell: &CellId, version: Version) {
        if self.member(cell).is_some_and(|member| !member.home) {
            self.begin_term(cell, version);
        }
        self.members.edit(|all| all.retain(|member| member.cell != *cell));
        (self.list_version, self.rebuilt) = (version, version);
    }
}
