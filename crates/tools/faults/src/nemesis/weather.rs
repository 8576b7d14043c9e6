//! Which faults each round has.

use super::{Fault, MAP_FAULTS, Nemesis};

/// What one round has besides changes of the map.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Weather {
    Calm,
    /// Faults of processes and links. It ends with a backup.
    Stormy,
    /// One disk is lost, and then it is stormy. With one loss to a round, a write on two disks is safe.
    DiskLoss(Fault),
    /// This fault and no other, so that it is plain what each request is owed.
    Only(Fault),
}

const FIRST_WEATHERS: [Weather; 6] = {
    use Weather::{Calm, DiskLoss, Only, Stormy};
    [Stormy, DiskLoss(Fault::OldDisk), DiskLoss(Fault::Wipe), Stormy, Calm, Only(Fault::Backlog)]
};
/// Those of these that can be caused get a round each after the first ones.
const LATER_FAULTS: [Fault; 9] = [
    Fault::DeadHome,
    Fault::DarkRestore,
    Fault::LongerLives,
    Fault::LongBacklog,
    Fault::Removal,
    Fault::RollingRestart,
    Fault::SlowHome,
    Fault::Overload,
    Fault::LaggingFill,
];

impl Weather {
    pub fn has_backlog(self) -> bool {
        matches!(self, Self::Only(Fault::Backlog | Fault::LongBacklog | Fault::Removal))
    }

    pub fn loses_disk(self) -> bool {
        matches!(self, Self::DiskLoss(_) | Self::Only(Fault::DarkRestore | Fault::Removal))
    }

    /// A drain must be left to finish, and a move could leave a slot with one home that is ready, which then dies or stops.
    /// A flood must stay at its home, and a round of fills makes its own moves.
    pub(super) fn changes_map(self) -> bool {
        !matches!(
            self,
            Self::Only(Fault::Removal | Fault::DeadHome | Fault::RollingRestart | Fault::Overload | Fault::LaggingFill)
        )
    }
}

impl Nemesis<'_> {
    pub fn forecast(&self, round: usize) -> Weather {
        use Weather::{DiskLoss, Only, Stormy};
        let only = &self.suite.options.only;
        if !only.is_empty() && only.iter().all(|fault| MAP_FAULTS.contains(fault)) {
            return Weather::Calm;
        }
        let has_own_round = |fault: &Fault| *fault == Fault::Backlog || LATER_FAULTS.contains(fault);
        let later = LATER_FAULTS.into_iter().filter(|fault| self.can_cause(*fault)).map(Only);
        let mut weathers: Vec<_> = FIRST_WEATHERS.into_iter().chain(later).collect();
        let is_asked_for = |weather: &Weather| matches!(weather, Only(fault) if only.contains(fault));
        if only.iter().all(|fault| has_own_round(fault) || MAP_FAULTS.contains(fault))
            && weathers.iter().any(is_asked_for)
        {
            weathers.retain(is_asked_for);
        }
        match weathers[round % weathers.len()] {
            DiskLoss(fault) | Only(fault) if !self.is_enabled(fault) => Stormy,
            weather => weather,
        }
    }

    pub(super) fn can_cause(&self, fault: Fault) -> bool {
        let options = &self.suite.options;
        self.is_enabled(fault)
            && match fault {
                // The copy must come back within the horizon.
                Fault::DarkRestore => options.horizon >= 2 * options.round.max(super::START_GRACE),
                Fault::Removal => options.core > options.copies,
                // It leaves much data, and the balancer off.
                Fault::LaggingFill => options.core > options.copies && options.only.contains(&fault),
                Fault::RollingRestart | Fault::SlowHome => options.core.min(options.copies) > 1,
                _ => true,
            }
    }
}
