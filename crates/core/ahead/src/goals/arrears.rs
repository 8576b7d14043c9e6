//! What a cell lacks of the writes that will soon be due. All keys of a stretch share that, so it is worked out once, when the first asks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Vector};
use parking_lot::RwLock;

use super::timeline::Schedule;
use crate::Config;

/// How long before a write is due its key is fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lead {
    /// Links that only trail are short of time already, and will bring the key about as soon as a fetch would.
    Trailing,
    /// The key lies in a backlog.
    Backlog,
    /// It is the key's first fetch, of which there are many at once. Or a peer wants the key and does not wait: one fetch from each
    /// source then does for all the peers that ask within some seconds.
    Early,
}

impl Lead {
    fn time(self, config: &Config) -> Duration {
        match self {
            Self::Trailing => config.patience(),
            Self::Backlog => config.patience() + 2 * config.round(),
            Self::Early => config.word_life(),
        }
    }
}

struct Stretch {
    span: Span,
    writes: Vector,
    by_lead: [OnceLock<Vector>; 3],
    /// The last step in which a read asked, and which of the writes were due in it.
    due: RwLock<(Option<Duration>, Knowledge)>,
}

impl Stretch {
    fn contains(&self, span: &Span) -> bool {
        self.span.start <= span.start && span.end <= self.span.end
    }

    fn due(&self, span: &Span, schedules: &[Schedule; 2], step: Duration) -> Vector {
        if let (Some(last), due) = &*self.due.read()
            && *last >= step
        {
            return due.most(span);
        }
        let (last, due) = &mut *self.due.write();
        let mut add = |part: &Knowledge| {
            part.pieces(&self.span).iter().for_each(|(piece, writes)| due.raise(piece, &writes.meet(&self.writes)));
        };
        for schedule in schedules {
            match *last {
                Some(last) => schedule.parts_between(last, step.max(last)).for_each(&mut add),
                None => schedule.parts_by(step).for_each(&mut add),
            }
        }
        *last = Some(step).max(*last);
        due.most(span)
    }
}

#[derive(Default)]
pub(crate) struct Arrears {
    config: Config,
    /// When it was made, and what the replica knew then.
    at: Duration,
    known: Arc<Knowledge>,
    stretches: Vec<Stretch>,
    schedules: [Schedule; 2],
}

impl Arrears {
    pub(super) fn new(
        writes: &Knowledge,
        schedules: [&Schedule; 2],
        known: Arc<Knowledge>,
        config: Config,
        at: Duration,
    ) -> Self {
        let stretch = |(span, writes): (&Span, &Vector)| Stretch {
            span: span.clone(),
            writes: writes.clone(),
            by_lead: Default::default(),
            due: RwLock::default(),
        };
        let schedules = if writes.is_empty() { Default::default() } else { schedules.map(Schedule::clone) };
        Self { config, at, known, stretches: writes.iter().map(stretch).collect(), schedules }
    }

    /// Whether [`Self::soon`] still has all that is due.
    pub fn reach_to(&self, lead: Lead, now: Duration) -> bool {
        now <= self.at + lead.time(&self.config)
    }

    /// At least those writes that the span lacks and that are due within the lead. Others of its stretch may be among them.
    pub fn soon(&self, span: &Span, lead: Lead) -> Vector {
        match self.stretches_over(span) {
            [] => Vector::default(),
            [one] if one.contains(span) => {
                one.by_lead[lead as usize].get_or_init(|| self.work_out(&one.span, &one.writes, lead)).clone()
            }
            parts => self.work_out(span, &parts.iter().fold(Vector::default(), |all, it| all.join(&it.writes)), lead),
        }
    }

    fn stretches_over(&self, span: &Span) -> &[Stretch] {
        let later = &self.stretches[self.stretches.partition_point(|it| it.span.end <= span.start)..];
        &later[..later.iter().take_while(|it| it.span.start < span.end).count()]
    }

    fn work_out(&self, span: &Span, writes: &Vector, lead: Lead) -> Vector {
        let (known, due) = (self.known.least(span), self.due_parts(span, self.at + lead.time(&self.config)));
        Vector::from_iter(due.iter().flat_map(|due| due.beyond(&known))).meet(writes).lacked_by(&known)
    }

    /// The span's writes that are due at this time, whether they are lacking or not.
    fn due_parts(&self, span: &Span, time: Duration) -> Vec<Vector> {
        self.schedules.iter().flat_map(|schedule| schedule.due_at(span, time)).collect()
    }

    /// The span's writes that are due now: at least those that are lacking. A read costs no more when the speaker is late.
    pub(super) fn due(&self, span: &Span, now: Duration) -> Vector {
        match self.stretches_over(span) {
            [one] if one.contains(span) => one.due(span, &self.schedules, self.config.start_of_step(now)),
            _ => self.due_parts(span, now).iter().fold(Vector::default(), |all, part| all.join(part)),
        }
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Border, Dot, Position, RING};

    use super::*;

    #[test]
    fn the_keys_of_a_stretch_owe_each_write_from_its_own_tick_however_late_the_speaker_is() {
        let (config, mut schedule) = (Config::default(), Schedule::default());
        let [early, other] = [&b"early"[..], b"other"].map(|key| Border::around_key(Position::of(key), key));
        let writes = |span: &Span, sequence| {
            Knowledge::from(vec![(span.clone(), Vector::from_iter([Dot { actor: Actor(1), sequence }]))])
        };
        (1..=20).for_each(|step| schedule.add(config.tick() * step, &writes(&RING, step.into()), &config));
        schedule.add(config.tick() * 3, &writes(&early, 15), &config);
        let schedules = [&schedule, &Schedule::default()];
        let arrears = Arrears::new(&writes(&RING, 18), schedules, Arc::default(), config, Duration::ZERO);
        for (step, owed) in [(0, [0, 0]), (2, [2, 2]), (2, [2, 2]), (3, [15, 3]), (16, [16, 16]), (30, [18, 18])] {
            let now = config.tick() * step + config.tick() / 2;
            assert_eq!([&early, &other].map(|span| arrears.due(span, now).get(Actor(1))), owed);
        }
    }
}
