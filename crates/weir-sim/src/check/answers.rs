//! Judges the answers to requests.

use weir_core::{
    Answer, Outcome, Query, Refusal, Rename, Request, ShardOp, StepReport, StepState, Topic,
};

use super::{Act, Ledger, Ticket};
use crate::world::{Pid, World};

impl World {
    pub fn check_answer(&mut self, pid: Pid, ticket: Ticket, request: &Request, answer: &Answer) {
        // After this refusal the request may still take effect, until its shard hears of the end.
        if *answer == Err(Refusal::Retired) {
            return;
        }
        let next = self.ledger.next();
        let ask = &mut self.ledger.asks[ticket.0];
        (ask.answered, ask.is_refused) = (Some(next), answer.is_err());
        if let (Some(_), Ok(Outcome::Entry(entry))) = (&ask.target, answer) {
            ask.carried =
                Some(entry.generations().skip(1).map(|generation| generation.id).collect());
        }
        if let (Act::Moves(id) | Act::Regrows { source: id, .. }, Ok(Outcome::Entry(entry))) =
            (ask.act, answer)
        {
            // A rewrite that overtook the rename has moved along with it, and may yet replace it.
            let is_rewritten =
                ask.act == Act::Moves(id) && entry.file().is_some_and(|file| file.current.id != id);
            ask.has_moved = entry.generation(id).is_some();
            ask.is_rewritten = ask.has_moved && is_rewritten;
        }
        match (request, answer) {
            (Request::Shard(_, op), _) => self.check_change(op, answer),
            (&Request::Query(Query::Sync(Topic::Dir(dir))), _) => {
                self.check_synced(pid, dir, ticket)
            }
            (_, Ok(Outcome::Located(Some(located)))) => self.check_generation(&located.generation),
            (_, Ok(Outcome::Steps(steps))) => self.ledger.check_step(ticket, steps.get("ingest")),
            _ => {}
        }
    }

    fn check_change(&mut self, op: &ShardOp, answer: &Answer) {
        if let ShardOp::Unlink { dir, .. }
        | ShardOp::Clear { dir }
        | ShardOp::Rename(Rename { from_dir: dir, .. }) = op
            && !self.ledger.may_have_fired(*dir)
        {
            self.ledger.saw_unfired(*dir, self.ledger.next());
        }
        match (op, answer) {
            (ShardOp::Create(create), Ok(Outcome::Entry(entry))) => {
                self.check_entry(create.dir, &create.name, entry);
            }
            (ShardOp::Rename(rename), Ok(Outcome::Entry(entry))) => {
                self.check_entry(rename.to_dir, &rename.to, entry);
            }
            (&ShardOp::Commit { generation, sum, .. }, Ok(_)) => {
                self.ledger.saw_committed(generation, sum, &[]);
            }
            (&ShardOp::Fail { generation, .. }, Ok(_))
            | (&ShardOp::Commit { generation, .. }, Err(Refusal::AlreadyFailed(_))) => {
                self.saw_failed(generation);
            }
            // Only a second run of the same request is refused like this.
            (ShardOp::Create(_), Err(Refusal::Invalid(_)))
            | (ShardOp::Commit { .. }, Err(Refusal::Changed)) => {
                self.ledger.forgot("once", format!("{op:?} got {answer:?}"));
            }
            _ => {}
        }
    }
}

impl Ledger {
    fn check_step(&mut self, asked: Ticket, report: Option<&StepReport>) {
        let answered =
            |ticket: &&Ticket| self.asks[ticket.0].answered.is_some_and(|at| at <= asked);
        let least = self.successes.iter().filter(answered).count();
        let counted = report.map_or(0, |report| report.succeeded as usize);
        let has_succeeded = report.is_some_and(|report| report.state == StepState::Succeeded);
        if counted > self.successes.len() || (has_succeeded && !self.may_have_succeeded()) {
            self.broken("steps", format!("more succeeded than tasks did: {report:?}"));
        } else if counted < least {
            self.forgot("steps", format!("{least} tasks had succeeded: {report:?}"));
        }
    }
}
