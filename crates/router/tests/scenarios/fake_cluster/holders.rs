//! The fake servers' bundles and signs.

use huddle_wire::bundles::{Lent, Together};
use huddle_wire::signs::{Sign, SignKind, SignNews, SignRequest, SignSpan};
use huddle_wire::snapshot::{Age, Origin};

use super::*;

#[derive(Default)]
pub struct Holder {
    pub copies: BTreeMap<Bytes, (Bytes, Age)>,
    pub session: Session,
    pub expires_at: Option<UnixMillis>,
    pub time: UnixMillis,
    pub together: Together,
    /// All that it has announced.
    signs: Vec<Sign>,
}

impl FakeCluster {
    pub fn holder(&mut self, server: ServerId) -> &mut Holder {
        let session = Session { holder: RouterId(1000 + u64::from(server.0)), number: 1 };
        self.holders.entry(server).or_insert_with(|| Holder { session, ..Holder::default() })
    }

    /// Gives the server copies, without telling the router.
    pub fn copy(&mut self, server: ServerId, keys: &[Bytes]) {
        for key in keys {
            let copy = (self.items[key].value.clone(), Age::default());
            self.holder(server).copies.insert(key.clone(), copy);
        }
    }

    /// The server announces signs, and the router misses that.
    pub fn announce_unheard(
        &mut self,
        server: ServerId,
        keys: &[Bytes],
        kind: SignKind,
    ) -> SignNews {
        let signs = Vec::from_iter(keys.iter().map(|key| Sign { hash: KeyHash::of(key), kind }));
        let all = &mut self.holder(server).signs;
        let after = all.len() as u64;
        all.extend(&signs);
        SignNews { span: SignSpan { server, after, through: all.len() as u64 }, signs }
    }

    pub fn announce(&mut self, server: ServerId, keys: &[Bytes], kind: SignKind) {
        let (cell, signs) = (cell_of(server), vec![self.announce_unheard(server, keys, kind)]);
        let (after, through, arrived) = Default::default();
        self.notify(cell, Notice::Feed { cell, map_version: 1, after, through, arrived, signs });
    }

    pub(super) fn signs_reached(&self, cell: CellId) -> Vec<SignNews> {
        let reached = |server| {
            let through = self.holders.get(&server)?.signs.len() as u64;
            Some(SignNews { span: SignSpan { server, after: through, through }, signs: Vec::new() })
        };
        seats(cell).into_iter().filter_map(reached).collect()
    }

    pub(super) fn signs(&self, request: SignRequest) -> Option<Notice> {
        let server = Some(request.server()).filter(|it| !self.dead.contains(it))?;
        let all = self.holders.get(&server).map_or(&[][..], |it| &it.signs);
        Some(Notice::Signs(match request {
            SignRequest::Page(asked) => {
                let after = asked.after.max(asked.through.saturating_sub(self.page_items as u64));
                let signs = all[after as usize..asked.through as usize].to_vec();
                SignNews { span: SignSpan { after, ..asked }, signs }
            }
            SignRequest::Keys(_, hashes) => {
                let last = |hash| all.iter().copied().rfind(|it| it.hash == hash);
                let sign = |hash| last(hash).unwrap_or(Sign { hash, kind: SignKind::Gone });
                let signs = hashes.into_iter().map(sign).collect();
                SignNews { span: SignSpan { server, after: 0, through: 0 }, signs }
            }
        }))
    }

    /// Puts the server's copies in the place of its cell's answers. It knows of no fence.
    pub(super) fn lend(
        &self,
        server: ServerId,
        read: &Read,
        answers: &mut [Answer],
    ) -> Option<Box<Lent>> {
        let (holder, mut copies) =
            (read.borrow.as_ref().and(self.holders.get(&server))?, Vec::new());
        for (at, key) in read.keys.iter().enumerate() {
            let Some((value, age)) = holder.copies.get(key).cloned() else { continue };
            let cell = self.items[key].cell;
            if cell != cell_of(server) {
                answers[at] = match read.borrow.as_ref()?.has(Origin { cell, age }) {
                    true => Answer::Unchanged,
                    false => Answer::Value { value },
                };
                copies.push((at as u16, Origin { cell, age }));
            }
        }
        let (session, expires_at) =
            (holder.session, holder.expires_at.unwrap_or(UnixMillis::NEVER));
        let together = holder.together;
        (!copies.is_empty()).then(|| {
            Box::new(Lent {
                session,
                witnesses: None,
                together,
                apart: Vec::new(),
                time: holder.time,
                expires_at,
                copies,
            })
        })
    }
}
