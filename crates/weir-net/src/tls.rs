//! Mutual TLS 1.3 with one key pair, which is derived from the cluster's secret.
//!
//! Both ends present it as a raw public key (RFC 7250) and accept no other. With no certificates
//! there are no dates, so a wrong clock cannot keep a node out.

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs as backend};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SigningKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme, SupportedCipherSuite,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::secret::Secret;

/// What precedes the 32-byte seed in an Ed25519 key's PKCS #8 form (RFC 8410).
const PKCS8_PREFIX: [u8; 16] =
    [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

const WRONG_KEY: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

pub(crate) fn endpoints(secret: &Secret) -> Result<(TlsConnector, TlsAcceptor), Error> {
    let (public, private) = key_pair(secret)?;
    configure(CertifiedKey::new(vec![public.clone().into()], private), public, fastest_cipher())
}

fn key_pair(secret: &Secret) -> Result<(Vec<u8>, Arc<dyn SigningKey>), Error> {
    let private = [&PKCS8_PREFIX[..], &secret.derive("weir tls key")].concat();
    let private = backend::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(private))?;
    Ok((private.public_key().ok_or(WRONG_KEY)?.to_vec(), private))
}

/// One cipher, from either of two libraries. aws-lc has wide AES-GCM only for AVX-512, and ring
/// only for AVX2.
fn fastest_cipher() -> SupportedCipherSuite {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        return rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    backend::cipher_suite::TLS13_AES_128_GCM_SHA256
}

/// Presents `key`, and accepts only `public`.
fn configure(
    key: CertifiedKey,
    public: Vec<u8>,
    cipher: SupportedCipherSuite,
) -> Result<(TlsConnector, TlsAcceptor), Error> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![cipher],
        kx_groups: vec![backend::kx_group::X25519],
        ..backend::default_provider()
    });
    let key = Arc::new(key);
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Arc::new(SameKey { public, algorithms });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.resumption = Resumption::disabled();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.send_tls13_tickets = 0;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

/// Puts a failed handshake in words that an operator can act on.
pub(crate) fn explain(error: io::Error) -> io::Error {
    let cause = match error.get_ref().and_then(|inner| inner.downcast_ref::<Error>()) {
        Some(Error::InvalidCertificate(_) | Error::NoCertificatesPresented) => {
            "it does not hold this cluster's secret".into()
        }
        Some(Error::AlertReceived(_)) => "it has another secret than this cluster's".into(),
        Some(other) => format!("it does not speak weir's protocol ({other})"),
        None => return error,
    };
    io::Error::new(io::ErrorKind::PermissionDenied, cause)
}

/// Accepts the peers that have our own key.
#[derive(Debug)]
struct SameKey {
    public: Vec<u8>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl SameKey {
    fn check(&self, presented: &CertificateDer<'_>) -> Result<(), Error> {
        if **presented == *self.public { Ok(()) } else { Err(WRONG_KEY) }
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(WRONG_KEY)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(&*self.public);
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|()| ServerCertVerified::assertion())
    }

    signature_methods!();
}

impl ClientCertVerifier for SameKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|()| ClientCertVerified::assertion())
    }

    signature_methods!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nodes_with_different_processors_understand_each_other() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let (public, private) = key_pair(&Secret::generate().unwrap()).unwrap();
        let [caller, server] = [
            rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            backend::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ]
        .map(|cipher| {
            let key = CertifiedKey::new(vec![public.clone().into()], private.clone());
            configure(key, public.clone(), cipher).unwrap()
        });
        let ((near, far), name) = (tokio::io::duplex(1 << 16), "weir".try_into().unwrap());
        let (near, far) = tokio::join!(caller.0.connect(name, near), server.1.accept(far));
        near.unwrap().write_u64(7).await.unwrap();
        assert_eq!(far.unwrap().read_u64().await.unwrap(), 7);
    }

    /// The public key is no secret: any caller is shown it.
    #[tokio::test]
    async fn a_caller_that_trusts_the_server_must_still_hold_the_secret() {
        let secret = Secret::generate().unwrap();
        let (ours, _) = key_pair(&secret).unwrap();
        let (theirs, private) = key_pair(&Secret::generate().unwrap()).unwrap();
        for presented in [theirs, ours.clone()] {
            let key = CertifiedKey::new(vec![presented.into()], private.clone());
            let (caller, server) = (
                configure(key, ours.clone(), fastest_cipher()).unwrap().0,
                endpoints(&secret).unwrap().1,
            );
            let (near, far) = tokio::io::duplex(1 << 16);
            let name = ServerName::try_from("weir").unwrap();
            let (_, accepted) = tokio::join!(caller.connect(name, near), server.accept(far));
            let refusal = explain(accepted.unwrap_err()).to_string();
            assert_eq!(refusal, "it does not hold this cluster's secret");
        }
    }
}
