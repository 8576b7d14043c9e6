//! Keeps a cell's users in step with the cluster's settings, and brings a core cell's files into those.

mod passwords;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_mesh::View;
use cellmesh_session::{FirstUser, Service, Users, UsersSetup};
use cellmesh_settings::{CellFolder, CellSettings, PasswordReset, User};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use self::passwords::PasswordChecker;
use crate::Clock;
use crate::keys::CellKeys;
use crate::mesh::MeshHandle;
use crate::workers::Workers;

/// After the voters have not answered.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Those in the cell's file. Fails if a user's rules have a word that means nothing.
pub(crate) fn first_users(settings: &CellSettings) -> Result<Users> {
    let first = |User { name, rules, password }| FirstUser { name, rules, password: password.to_bytes().into() };
    Ok(Users::new(UsersSetup {
        first: settings.users.iter().cloned().map(first).collect(),
        passwords: Arc::new(PasswordChecker::start()?),
        host_secret: crate::clock::boot_id().as_bytes().into(),
        is_exposed: settings.cell().remote_client_address().is_some(),
    })?)
}

/// When it returns, the cell goes by the settings on its disk. No client may be served before.
pub(crate) fn follow(service: &Arc<Service>, workers: &Arc<Workers>, mesh: &MeshHandle) {
    let (service, workers, view, differing) = (service.clone(), workers.clone(), mesh.view(), Mutex::new(Vec::new()));
    mesh.follow_settings(move || {
        let mut differing = differing.lock();
        let settings = view.borrow().settings.clone();
        service.handle_settings(&settings);
        workers.wake_all();
        let earlier = std::mem::replace(&mut *differing, service.differing_users());
        if differing.iter().any(|user| !earlier.contains(user)) {
            tracing::warn!(
                users = differing.join(" "),
                "these users differ between this cell's file and the cluster, or their passwords may; \
                 the cluster's count, so check them with ACL LIST, and change them with ACL SETUSER or ACL DELUSER"
            );
        }
        tracing::info!(version = settings.revision(), "the cluster's users and other settings are in force");
    });
}

/// What a core cell's folder says of users.
pub(crate) struct UserFiles {
    pub service: Arc<Service>,
    pub folder: CellFolder,
    pub keys: Arc<CellKeys>,
    pub clock: Clock,
}

impl UserFiles {
    /// Acts on them now, and again at each notification.
    pub async fn run(self, mut view: watch::Receiver<Arc<View>>, reloaded: Arc<Notify>) {
        _ = view.wait_for(|view| view.map.is_some()).await;
        while let Some(sharing) = self.service.share_users(self.clock.now()) {
            if sharing.await.is_err() {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
        loop {
            if let Err(error) = self.reset_password().await {
                tracing::error!("cannot reset a password: {error:#}");
            }
            reloaded.notified().await;
        }
    }

    async fn reset_password(&self) -> Result<()> {
        let Some(reset) = PasswordReset::find(&self.folder)? else { return Ok(()) };
        let is_genuine = self.keys.is_of_authority(&reset.signed_bytes(), &reset.signature);
        ensure!(is_genuine, "this cluster's authority has not signed the file");
        let (PasswordReset { user, password, .. }, ordered_ms) = (&reset, reset.ordered_ms().unwrap_or(0));
        loop {
            match self
                .service
                .reset_password(user.clone(), password.to_bytes().into(), ordered_ms, self.clock.now())
                .await
            {
                Ok(true) => break tracing::warn!(user, "has all rights and a new password, by the authority's key"),
                Ok(false) => break tracing::info!(user, "the password was reset before by this file"),
                Err(error) if error.starts_with("UNCERTAIN") => tokio::time::sleep(RETRY_PAUSE).await,
                Err(error) => anyhow::bail!(error),
            }
        }
        if let Err(error) = reset.remove(&self.folder) {
            tracing::error!("{error}; delete the used file yourself, since it would work again after a restore");
        }
        Ok(())
    }
}
