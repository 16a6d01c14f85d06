//! A round's errands, other than new folders. Nothing is taken away without a look at the catalog.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use weir_core::{
    Action, DirId, GenId, Kind, Likeness, Name, Outcome, Query, Refusal, Request, SavingOp, State,
    Sum,
};

use super::mirror::Mirror;
use super::{Change, Round, Settled};
use weir_archive::order::{Debt, Order, contested_names};
use weir_archive::target::{Flaws, incomplete_note_of, note_of};

const LOOKS_AT_ONCE: usize = 64;

enum Step {
    Wait,
    Drop,
    Make(Change<()>),
    /// It says whether there was a copy.
    Carry(Change<bool>),
}

impl Round<'_> {
    /// Ends the errands that a running task will bring again if it succeeds.
    pub(super) async fn drop_void(&mut self, debts: &mut Vec<Debt>) {
        let maker = |debt: &Debt| debt.errand()?.1.unless_running;
        let running = async |number| {
            let state = self.saver.node.call(Request::Query(Query::Attempt(number))).await;
            matches!(state, Err(Refusal::Busy { .. })).then_some(number)
        };
        let makers = BTreeSet::from_iter(debts.iter().filter_map(maker));
        let running = join_all(makers.into_iter().map(running)).await;
        for void in
            debts.extract_if(.., |debt| maker(debt).is_some() && running.contains(&maker(debt)))
        {
            self.finish_errand(&void);
        }
    }

    pub(super) async fn find_present(&self, debts: &mut [Debt]) {
        for index in contested_names(debts) {
            let debt = &mut debts[index];
            let found =
                self.saver.node.resolve(debt.path(), true).await.map(|(_, entry)| entry.kind);
            debt.is_present = match (found, debt.action()) {
                (Ok(Kind::Symlink(link)), Some(Action::MakeLink { target })) => {
                    link.target == *target
                }
                (Ok(Kind::File(file)), Some(Action::Carry { .. })) => {
                    matches!(file.current.state, State::Freed(_))
                }
                _ => false,
            };
        }
    }

    /// A withdrawal cancels what is owed of its own file, unless that has been back since. Any other file at its
    /// path cancels it, and a later link or empty folder cancels that of its like.
    pub(super) fn end_contests(&mut self, debts: &[Debt], order: &Order) {
        for (&withdrawal, &file) in &order.contested {
            let (withdrawal, shard) = (&debts[withdrawal], debts[file].shard);
            let gone_at = withdrawal.errand().and_then(|(_, it)| it.at).unwrap_or(u64::MAX);
            match (withdrawal.action(), debts[file].file()) {
                _ if !withdrawal.is_known => {}
                (Some(&Action::Withdraw { generation, .. }), Some(file))
                    if file.generation.id == generation
                        && file.left_at.is_some_and(|at| at <= gone_at) =>
                {
                    self.ops.push((shard, SavingOp::Forgive(generation, file.path.clone())))
                }
                _ => self.finish_errand(withdrawal),
            }
        }
    }

    pub(super) async fn run_errands(&mut self, due: &[&Debt]) {
        let errands = Vec::from_iter(due.iter().filter_map(|&debt| Some((debt, debt.action()?))));
        let steps = Vec::from_iter(errands.iter().map(|(debt, it)| self.step(debt, it)));
        let steps: Vec<_> = stream::iter(steps).buffered(LOOKS_AT_ONCE).collect().await;
        let mut changes = Vec::<(_, Change<_>)>::new();
        for ((debt, _), step) in errands.into_iter().zip(steps) {
            match step {
                Step::Wait => {}
                Step::Drop => self.finish_errand(debt),
                Step::Make(make) => changes.push((debt, Box::new(|it| make(it).map(|()| true)))),
                Step::Carry(carry) => changes.push((debt, carry)),
            }
        }
        for (debt, is_made) in self.change(changes).await {
            let Settled { done, missed, .. } = self.settled.entry(debt.shard).or_default();
            if is_made { done } else { missed }.extend(debt.errand().map(|(id, _)| id));
        }
    }

    async fn step(&self, debt: &Debt, action: &Action) -> Step {
        if let Some(top) = debt.errand().and_then(|(_, it)| it.only_with.as_ref())
            && !self.has_name(top).await
        {
            return Step::Drop;
        }
        if let Some(maker) = debt.errand().and_then(|(_, it)| it.unless_failed) {
            match self.saver.node.call(Request::Query(Query::Maker(maker))).await {
                Ok(_) => {}
                Err(Refusal::Retired) => return Step::Wait,
                Err(_) => return Step::Drop,
            }
        }
        let path = debt.path().clone();
        Step::Make(match action.clone() {
            Action::NewFolder(_) => return Step::Wait,
            Action::ReplaceFolder { if_it_has, at_ns, stays, is_alone, .. } => {
                Box::new(move |it| {
                    it.replace_if_taken(&path, [&if_it_has, &stays], is_alone, at_ns)
                })
            }
            Action::MakeFolder => Box::new(move |it| it.make_folder(&path)),
            Action::MakeLink { target } => Box::new(move |it| it.make_link(&path, &target)),
            Action::Carry { from, sum, is_cut_short, digest, mtime_ns, incomplete, .. } => {
                // A file of that name in the mount is somebody's own.
                let note = note_of(&path);
                let ends_note = !is_cut_short && !self.has_name(&note).await;
                let is_whole =
                    incomplete.is_none() && !self.has_name(&incomplete_note_of(&path)).await;
                let flaws = Flaws { is_cut_short, incomplete };
                return Step::Carry(Box::new(move |it| {
                    let is_carried =
                        it.carry(&path, &from, Likeness { sum, digest, mtime_ns }, &flaws)?;
                    if is_carried && is_whole {
                        it.end_incomplete_note(&path)?;
                    }
                    if is_carried && ends_note && it.has_note(&note)? {
                        it.remove(&note)?;
                    }
                    Ok(is_carried)
                }));
            }
            Action::Protect => Box::new(move |it| it.protect(&path)),
            Action::Mirror { store } => {
                match self.saver.node.dir_at(&path, true).await {
                    None => return self.mirror_last(path, store).await,
                    Some(other) if other != store => return Step::Drop,
                    Some(_) => {}
                }
                let mirror = self.mirror(&path, store, false).await;
                Box::new(move |it| mirror.apply(it))
            }
            _ if self.has_name(&path).await => return Step::Drop,
            Action::Withdraw { generation, sum } => {
                return self.withdrawal(path, generation, sum).await;
            }
            Action::WithdrawFile { bytes, mtime_ns } => {
                Box::new(move |it| it.withdraw_dated(&path, bytes, mtime_ns))
            }
            Action::WithdrawLink { target } => Box::new(move |it| it.withdraw_link(&path, &target)),
            Action::WithdrawFolder => Box::new(move |it| it.withdraw_folder(&path)),
            Action::SetAside => return self.set_aside(path).await,
        })
    }

    async fn mirror_last(&self, top: Name, store: DirId) -> Step {
        match self.saver.node.last_names(store).await {
            Ok(Some(last)) => {
                Step::Make(Box::new(move |it| Mirror::of_last(top, &last, it)?.apply(it)))
            }
            Ok(None) => Step::Drop,
            Err(_) => Step::Wait,
        }
    }

    async fn set_aside(&self, path: Name) -> Step {
        let note = note_of(&path);
        let is_own_file = self.has_name(&note).await;
        Step::Make(Box::new(move |it| {
            it.retire(&path)?;
            if !is_own_file && it.has_note(&note)? { it.retire(&note) } else { Ok(()) }
        }))
    }

    /// The copy of a renamed file stays until there is one under its new name, or for good if none can
    /// be made. Only then is it deleted. Any other may have been confirmed, or have replaced one that was,
    /// and is set aside.
    async fn withdrawal(&self, path: Name, id: GenId, sum: Sum) -> Step {
        let node = &self.saver.node;
        let located = match node.call(Request::Query(Query::Locate(id))).await {
            Ok(Outcome::Located(Some(located))) => located,
            Ok(Outcome::Located(None)) => return self.set_aside(path).await,
            _ => return Step::Wait,
        };
        let (file, is_saved_there) = (located.generation, node.save_to(&located.path).is_some());
        let is_owed_elsewhere =
            file.rare.owed_at.as_ref().is_some_and(|it| node.save_to(&it.path).is_some());
        match file.state {
            State::Committed(_) if is_owed_elsewhere && !file.is_lost() => Step::Wait,
            _ if is_owed_elsewhere => Step::Drop,
            _ if is_saved_there && file.saved && located.is_current => {
                Step::Make(Box::new(move |it| it.withdraw(&path, sum)))
            }
            State::Committed(_) if file.is_lost() => Step::Drop,
            State::Committed(_) if is_saved_there && !file.saved => Step::Wait,
            State::Committed(_) => self.set_aside(path).await,
            _ => Step::Drop,
        }
    }
}
