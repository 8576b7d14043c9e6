//! Asks one range's other replicas what they know, and judges whether this disk has caught up with them.
//!
//! An adviser may be catching up itself. So each answer has a [`Footing`], and comes again when that changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Knowledge, Span, Tier};
use cellmesh_map::{Cell, Map, Member, Range, Status};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::attach::Tree;
use crate::detours::may_find_home;
use crate::local::Local;
use crate::message::{Footing, Question};
use crate::peers::Peer;
use crate::reach::Reach;
pub(crate) use crate::wire::parts::Doubt;

/// How far an inquiry has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Findings {
    pub doubt: Doubt,
    /// The replicas that may still bring what the disk has lost. It is known once the range was served under this doubt.
    pub unheard: Option<BTreeSet<CellId>>,
}

impl Findings {
    /// The gravest of those in a range, which may have been joined from several.
    pub fn over(all: &RangeMap<Border, Self>, span: &Span) -> Option<Self> {
        all.overlapping(span).map(|(_, findings)| findings.clone()).reduce(|one, other| Self {
            doubt: one.doubt.max(other.doubt),
            unheard: one.unheard.zip(other.unheard).map(|(one, other)| &one | &other),
        })
    }

    pub fn awaits(&self, cell: &CellId) -> bool {
        self.unheard.as_ref().is_none_or(|unheard| unheard.contains(cell))
    }

    /// Whether a home has served the range in spite of its doubt.
    pub fn are_open(&self, own: &Member) -> bool {
        own.home && self.doubt > Doubt::Stopped && self.unheard.is_some()
    }
}

/// What a home keeps on disk of its inquiries, since it can take days to hear every holder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SavedInquiries {
    pub open: RangeMap<Border, Findings>,
    /// How far the disk had come when it fell into doubt.
    progress: u64,
    /// How far it came in each run since. That progress hides nothing of a future that it has lost.
    runs: BTreeMap<u32, u64>,
}

impl SavedInquiries {
    /// The cell starts again, after a run that came this far.
    pub fn note_start(&mut self, last_run: Option<u32>, progress: u64) {
        match self.open.is_empty() {
            true => self.count_from(progress),
            false => self.runs.extend(last_run.map(|run| (run, progress))),
        }
    }

    /// Takes all progress up to here as accounted for.
    pub fn count_from(&mut self, progress: u64) {
        (self.progress, self.runs) = (progress, BTreeMap::new());
    }

    /// Whether an earlier run that came this far left more than the disk has.
    pub fn lack(&self, run: u32, progress: u64) -> bool {
        progress > self.runs.get(&run).copied().unwrap_or(self.progress)
    }
}

/// The questions about one range.
pub(crate) struct Inquiry {
    pub question: Question,
    pub doubt: Doubt,
    /// Since when field cells have had time to dial in.
    pub began_at: Duration,
    /// What this cell's own answers rest on.
    pub depth: u8,
    /// Whether requests should wait for the range.
    pub is_loading: bool,
    advisers: BTreeMap<CellId, Advice>,
}

struct Advice {
    asked_at: Duration,
    /// The latest answer, until the disk covers it.
    goal: Option<(Knowledge, Footing)>,
    /// The footing of the last one that it covered, as far as that still stands.
    covered: Option<Footing>,
    /// Whether it is a home that was heard out over an earlier link, and may be at its check at start now.
    is_returning: bool,
}

impl Advice {
    fn has_answered(&self) -> bool {
        self.goal.is_some() || self.covered.is_some()
    }

    /// How many links deep the disk has what lies behind this adviser.
    fn depth(&self) -> u8 {
        self.covered.as_ref().map_or(0, |footing| footing.depth.saturating_add(1).min(Footing::SETTLED))
    }
}

impl Inquiry {
    pub fn new(question: Question, doubt: Doubt, began_at: Duration) -> Self {
        Self { question, doubt, began_at, depth: 0, is_loading: false, advisers: BTreeMap::new() }
    }

    /// Goes on from the check at start to the doubt that an earlier run had. Holders are asked again as needed.
    pub fn take_up(&mut self, doubt: Doubt, range: &Range) {
        self.doubt = doubt;
        self.advisers.retain(|cell, _| range.member(cell).is_some_and(|member| member.home));
    }

    pub fn asks(&self, cell: &CellId) -> bool {
        self.advisers.contains_key(cell)
    }

    pub fn has_advisers(&self) -> bool {
        !self.advisers.is_empty()
    }

    pub fn has_open_goal(&self) -> bool {
        self.advisers.values().any(|advice| advice.goal.is_some())
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.advisers.remove(cell);
    }

    /// Keeps exactly these advisers, and returns the new ones. One that was heard out stays so until it has more to say.
    pub fn consult(
        &mut self,
        mut cells: Vec<CellId>,
        was_heard_out: impl Fn(&CellId) -> bool,
        asked_at: Duration,
    ) -> Vec<CellId> {
        self.advisers.retain(|cell, _| cells.contains(cell));
        cells.retain(|cell| !self.asks(cell));
        for cell in &cells {
            let covered = was_heard_out(cell).then(|| Footing { depth: Footing::SETTLED, ..Footing::default() });
            self.advisers
                .insert(cell.clone(), Advice { asked_at, goal: None, is_returning: covered.is_some(), covered });
        }
        cells
    }

    pub fn hear(&mut self, from: &CellId, goal: Knowledge, footing: Footing) {
        let Some(advice) = self.advisers.get_mut(from) else { return };
        advice.is_returning &= footing.depth < Footing::SETTLED;
        if !advice.is_returning {
            advice.covered = advice.covered.take().map(|covered| covered.meet(&footing));
            advice.goal = Some((goal, footing));
        }
    }

    pub fn note_known(&mut self, known: &Knowledge) {
        for advice in self.advisers.values_mut() {
            if let Some((_, footing)) = advice.goal.take_if(|(goal, _)| known.covers_all(goal)) {
                advice.covered = Some(footing);
            }
        }
    }

    /// Whether the disk has all that is in reach by way of this cell.
    pub fn has_heard_out(&self, cell: &CellId) -> bool {
        self.advisers.get(cell).is_some_and(|advice| advice.depth() == Footing::SETTLED)
    }

    /// Whether it has all that a home had whose own disk is in no doubt.
    pub fn has_sound_home(&self, range: &Range) -> bool {
        let mut covered = range.active_homes().filter_map(|home| self.advisers.get(home)?.covered.as_ref());
        covered.any(|footing| footing.depth == Footing::SOUND)
    }

    /// Whether a disk that was only stopped still lacks what some core cell had.
    pub fn trails_core(&self, local: &Local) -> bool {
        self.advisers.iter().any(|(cell, advice)| advice.covered.is_none() && is_core(cell, local))
    }

    /// How many links deep the disk has what the advisers that have answered know.
    pub fn answered_depth(&self) -> u8 {
        let answered = self.advisers.values().filter(|advice| advice.has_answered());
        answered.map(Advice::depth).min().unwrap_or(Footing::SETTLED)
    }

    /// Works out the depth of a range that is not served, and says whether it may be.
    pub fn has_caught_up(&mut self, map: &Map, range: &Range, own: &Member, reach: &Reach, local: &mut Local) -> bool {
        let may_reach_more = self.may_yet_reach_adviser(range, own, reach, local);
        if self.doubt == Doubt::Stopped {
            return !may_reach_more && self.has_waited(local);
        }
        let may_reach_more = may_reach_more || self.awaits_former_home(map, range, own, local);
        // A field cell can be stolen, and must not shut a range by saying nothing.
        let is_awaited = |(cell, advice): (&CellId, &Advice)| {
            !advice.has_answered()
                && (is_core(cell, local) || !local.has_passed(advice.asked_at + local.config.hearing_period))
        };
        self.depth = if may_reach_more || self.advisers.iter().any(is_awaited) { 0 } else { self.answered_depth() };
        // A home that is not dark answers for the whole cluster, so one that knows itself old waits for the others.
        let is_old_home =
            own.home && local.notebook.state.is_behind && has_other_home(range, local) && local.reaches_core();
        let is_complete = match self.question.needs_vouch {
            true => self.is_vouched_for(map, range, own, local),
            false => self.has_advisers() || !is_old_home,
        };
        is_complete && self.depth == Footing::SETTLED
    }

    fn has_waited(&self, local: &mut Local) -> bool {
        let patience = if local.is_core() { local.config.core_catch_up } else { local.config.field_catch_up };
        // Only its answer shows whether the disk lacks what a home knows that it had.
        let awaits_answer =
            self.advisers.keys().any(|cell| is_core(cell, local)) && !self.advisers.values().any(Advice::has_answered);
        let mut open = self.advisers.values().filter(|advice| advice.covered.is_none());
        !awaits_answer && open.all(|advice| local.has_passed(advice.asked_at + patience))
    }

    /// An active home vouches for a joiner. With none, any replica does that was once filled, if every home has said
    /// what it has. A field cell's word counts only with that of all the others, since no home's data is left.
    fn is_vouched_for(&self, map: &Map, range: &Range, own: &Member, local: &Local) -> bool {
        let footing = |cell: &CellId| self.advisers.get(cell)?.covered.as_ref();
        let vouches = |cell: &CellId| footing(cell).is_some_and(|footing| footing.vouches);
        if range.active_homes().next().is_some() || !own.home {
            return range.active_homes().any(vouches);
        }
        let has_run = |member: &&Member| map.cell(&member.cell).is_some_and(|cell| cell.announced > 0);
        let others = range.members().iter().filter(|member| *member != own).filter(has_run);
        let (cores, fields): (Vec<_>, Vec<_>) =
            others.partition(|member| map.cell(&member.cell).is_some_and(|cell| cell.is_core()));
        let is_heard = |member: &&Member| footing(&member.cell).is_some();
        let has_fields = fields.iter().filter(|member| member.status != Status::Joining).all(is_heard)
            && fields.iter().any(|member| vouches(&member.cell));
        cores.iter().all(is_heard)
            && (local.is_whole(range) || cores.iter().any(|member| vouches(&member.cell)) || has_fields)
    }

    /// Whether a replica that should be asked may still be reached.
    pub fn may_yet_reach_adviser(&self, range: &Range, own: &Member, reach: &Reach, local: &mut Local) -> bool {
        let (patience, silence) = reach.dial_times(local);
        let has_home = range.active_homes().any(|home| self.asks(home));
        if has_home && !own.home {
            return false;
        }
        if !has_home && (is_meeting_core(local) || reach.may_yet_meet_core(local)) {
            return true;
        }
        // Nobody is asked about a paused range, and the core's greeting has not shown this disk to be old.
        if local.paused.overlaps(&range.span()) {
            return false;
        }
        // Other core cells are dialed a little later than the homes, and one that has just linked may yet carry a link.
        let met_core_at = local.peers.values().filter(|peer| peer.tier == Tier::Core).map(|peer| peer.linked_at).min();
        let (scouted_by, config) = (local.started_at + 2 * local.config.dial_stagger, &local.config);
        let carried_by = met_core_at.map_or(scouted_by, |at| at + config.reach_patience);
        // Any disk may be a snapshot that only a home can recognise.
        let may_be_carried = local.is_suspect() || may_find_home(range, local) || has_yet_to_scout(local);
        if !has_home && has_other_home(range, local) && may_be_carried && !local.has_passed(carried_by) {
            return true;
        }
        let neighbors = if has_home { Vec::new() } else { local.identity.spec.neighbors.clone() };
        let neighbors = neighbors.iter().filter(|cell| range.member(cell).is_some());
        let unasked = range.active_homes().chain(neighbors);
        for cell in unasked.filter(|cell| **cell != own.cell && !self.asks(cell)) {
            let is_awaited = match local.peers.get(cell) {
                Some(peer) => !local.has_passed(peer.linked_at + patience),
                None => reach.may_yet_answer(cell, local),
            };
            if is_awaited {
                return true;
            }
        }
        // Field cells cannot be dialed, nor can cells that came after a copy was made. So a home that has nobody else
        // to go by gives them time to dial in.
        let is_missing = |member: &Member| !member.home && member.status == Status::Active && !self.asks(&member.cell);
        let is_lone_copy = local.is_copy() && !has_other_home(range, local) && !self.has_advisers();
        if own.home && !local.reaches_core() && reach.may_be_outgrown(local) {
            return true;
        }
        let is_unguided = match self.doubt {
            Doubt::Stopped => !self.has_advisers(),
            _ => !self.has_sound_home(range) && self.asks_holders(local),
        };
        let wait = if is_lone_copy { patience } else { silence };
        own.home
            && (is_lone_copy || (is_unguided && range.members().iter().any(is_missing)))
            && !local.has_passed(self.began_at + wait)
    }

    /// The other homes may be as old as this one.
    pub fn asks_holders(&self, local: &Local) -> bool {
        self.doubt == Doubt::Lost || (local.is_copy() && !self.question.needs_vouch)
    }

    /// An old disk's map may have overruled one in which other core cells were homes. Those come back to hand over, or to
    /// join a home that takes itself for the only one.
    pub fn may_have_been_home(&self, cell: &CellId, range: &Range, own: &Member, local: &Local) -> bool {
        let is_stray = range.member(cell).is_some_and(|member| !member.home);
        let is_likely = is_stray || self.asks(cell) || range.active_homes().eq([&own.cell]);
        self.doubt > Doubt::Stopped && own.home && is_core(cell, local) && is_likely
    }

    /// Whether such a cell is linked to a lone home, and has yet to be listed or to answer.
    pub fn awaits_former_home(&self, map: &Map, range: &Range, own: &Member, local: &Local) -> bool {
        let is_awaited = |(cell, peer): (&CellId, &Peer)| match self.advisers.get(cell) {
            Some(advice) => !advice.has_answered() && range.member(cell).is_some_and(|member| !member.home),
            None => peer.relay.heard.unlisted.overlaps(&range.span()) && !map.cell(cell).is_some_and(Cell::is_retired),
        };
        let is_in_doubt = self.doubt > Doubt::Stopped && !self.question.needs_vouch && own.home;
        let mut cores = local.peers.iter().filter(|(_, peer)| peer.tier == Tier::Core);
        is_in_doubt && !has_other_home(range, local) && cores.any(is_awaited)
    }

    /// A home asks every active home in reach, and a holder the one that fills it. With none, a cell that is filled
    /// already asks whoever else syncs the range with it, and a home that is not asks every replica.
    pub fn whom_to_ask(&self, map: &Map, range: &Range, own: &Member, tree: &Tree, local: &Local) -> Vec<CellId> {
        let (start, parent) = (range.span().start, tree.parents.get(&range.stretch.start));
        let is_linked =
            |it: &&Member| local.is_trusted(map, &it.cell) && !local.is_paused_with(&it.cell, &range.span());
        let linked = || range.members().iter().filter(is_linked);
        let is_guide = |member: &Member| member.is_active_home() && (own.home || parent == Some(&member.cell));
        let (has_guide, has_no_home) = (linked().any(is_guide), range.active_homes().next().is_none());
        let is_asked = |member: &&Member| {
            let peer = &local.peers[&member.cell];
            // A core cell takes no map from a field cell's question, and answers none by a map that it has declined.
            let can_answer = local.is_core() || peer.tier == Tier::Field || peer.version() >= own.since;
            let syncs = can_answer && (peer.attached_in.0.contains(&start) || peer.attached_out.0.contains(&start));
            let is_holder = !member.home && member.status == Status::Active;
            is_guide(member)
                || self.may_have_been_home(&member.cell, range, own, local)
                || (own.home && is_holder && self.asks_holders(local))
                || match self.question.needs_vouch {
                    true => own.home && has_no_home,
                    false => !has_guide && member.status != Status::Joining && syncs,
                }
        };
        linked().filter(is_asked).map(|member| member.cell.clone()).collect()
    }

    /// Those of the awaited replicas that may still bring what the disk has lost.
    ///
    /// A holder links to one home, so the others take that home's word. One that is not asked need only show its mark.
    pub fn unheard(&self, earlier: &Findings, map: &Map, range: &Range, local: &Local) -> BTreeSet<CellId> {
        let homes = range.active_homes().filter(|home| self.has_heard_out(home));
        let words = Vec::from_iter(homes.filter_map(|home| self.advisers[home].covered.as_ref()));
        let is_heard = |member: &Member| {
            self.has_heard_out(&member.cell)
                || words.iter().any(|word| word.heard.get(&member.cell) >= Some(&self.doubt))
                || (!member.home && !self.asks_holders(local) && local.is_trusted(map, &member.cell))
        };
        let others = range.members().iter().filter(|it| it.status == Status::Active && it.cell != *local.name());
        others.filter(|it| earlier.awaits(&it.cell) && !is_heard(it)).map(|it| it.cell.clone()).collect()
    }
}

fn is_core(cell: &CellId, local: &Local) -> bool {
    local.peers.get(cell).is_some_and(|peer| peer.tier == Tier::Core)
}

/// Whether the cell has just started, reaches no core cell, and is about to dial others.
fn has_yet_to_scout(local: &mut Local) -> bool {
    let is_untried = |cell: &Cell| {
        cell.is_core() && !cell.is_retired() && cell.name() != local.name() && !local.dials.wants(cell.name())
    };
    !local.reaches_core()
        && local.map().is_some_and(|map| map.cells().any(is_untried))
        && !local.has_passed(local.started_at + local.config.dial_stagger)
}

pub(crate) fn has_other_home(range: &Range, local: &Local) -> bool {
    range.active_homes().any(|home| home != local.name())
}

/// Whether a core cell has linked, and what it knows of this disk, or its later map, is still on its way.
pub(crate) fn is_meeting_core(local: &Local) -> bool {
    let is_new =
        |peer: &Peer| peer.disk.is_none() || !peer.has_told_time || peer.first_version > local.notebook.version();
    local.peers.values().any(|peer| peer.tier == Tier::Core && is_new(peer))
}
