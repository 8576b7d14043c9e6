//! Answers the questions of replicas that are catching up.

use cellmesh_crdt::{CellId, Knowledge, Tier};
use cellmesh_map::{Map, Range, Version};
use itertools::Itertools;

use crate::catch_up::CatchUp;
use crate::local::Local;
use crate::marks::Marks;
use crate::message::{Bundle, Footing, Message, Question};

pub(crate) fn on_ask(from: &CellId, questions: Vec<Question>, local: &mut Local) {
    let unanswered = questions.into_iter().map(|question| (question.claim.stretch.start, (question, None)));
    local.peer_mut(from).questions.extend(unanswered);
}

/// A question is answered at once, and again whenever the footing changes, until that can get no better.
pub(crate) fn answer_questions(catch_up: &CatchUp, marks: &Marks, local: &mut Local) {
    let saved_version = local.notebook.saved_version(&local.replica);
    let Some(map) = local.own_map() else { return };
    let known = local.replica.published().knowledge;
    let askers = local.peers.iter().filter(|(_, peer)| !peer.questions.is_empty());
    for cell in askers.map(|(cell, _)| cell.clone()).collect_vec() {
        let mut questions = std::mem::take(&mut local.peer_mut(&cell).questions);
        let (mut goals, mut confirmed) = (Bundle::default(), Knowledge::default());
        questions.retain(|_, (question, told)| {
            if local.is_paused_with(&cell, &question.claim.stretch.span()) {
                return true;
            }
            let Some(footing) = footing(question, &cell, &map, saved_version, catch_up, local) else { return true };
            if told.replace(footing.clone()).as_ref() != Some(&footing) {
                let span = question.claim.stretch.span();
                goals.add((*question, footing.clone()), &known.within(&span));
                confirmed.join(&marks.confirmed_by(&cell, &span, local));
            }
            (footing.depth, footing.vouches) != (Footing::SOUND, question.needs_vouch)
        });
        local.peer_mut(&cell).questions = questions;
        if !local.is_core() {
            local
                .peer_mut(&cell)
                .answered
                .extend(goals.items.iter().map(|(question, _)| question.claim.stretch.span()));
        }
        if !goals.items.is_empty() {
            // Whether a word vouches depends on the map.
            let is_to_core = local.peers[&cell].tier == Tier::Core;
            is_to_core.then(|| local.push_map_to(&cell, true));
            local.send(&cell, &Message::Tell(goals, confirmed));
        }
    }
}

/// A joiner is answered only once its joining is on this disk, so that this cell never forgets that.
fn footing(
    question: &Question,
    asker: &CellId,
    map: &Map,
    saved_version: Version,
    catch_up: &CatchUp,
    local: &Local,
) -> Option<Footing> {
    let version = if question.needs_vouch { saved_version } else { map.version() };
    let of_range = |range: &Range| {
        let is_for_home = range.member(asker)?.home;
        let vouches = match range.active_homes().next() {
            Some(_) => range.active_homes().contains(local.name()) && catch_up.serves(range.stretch),
            None => is_for_home && local.is_whole(range),
        };
        // A field cell catches up with the homes, and a blocked disk with nobody. So more would not come.
        let has_no_more = (is_for_home && !local.is_core()) || local.replica.health().is_err();
        let depth = catch_up.depth(range).max(if has_no_more { Footing::SETTLED } else { 0 });
        let heard = if is_for_home { catch_up.heard(range) } else { Default::default() };
        Some(Footing { depth, vouches: vouches && question.needs_vouch, heard })
    };
    let footings: Vec<_> = map.ranges_in(question.claim.stretch).map(of_range).collect::<Option<_>>()?;
    footings.into_iter().reduce(|all, next| all.meet(&next)).filter(|_| version >= question.claim.version)
}
