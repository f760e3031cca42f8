// oidc-provider 8, a certified OpenID Connect provider, set up like the stand-in of providers.py.
import { readFileSync } from "node:fs";
import { createServer } from "node:https";

const [folder, port, cert, key, groupsFile] = process.argv.slice(2);
const { default: Provider } = await import(`${folder}/node_modules/oidc-provider/lib/index.js`);
const provider = new Provider(`https://127.0.0.1:${port}`, {
  clients: [{
    client_id: "kestrel-cli",
    token_endpoint_auth_method: "none",
    grant_types: ["urn:ietf:params:oauth:grant-type:device_code", "refresh_token"],
    response_types: [],
    redirect_uris: [],
  }],
  claims: { openid: ["sub"], profile: ["preferred_username"] },
  features: {
    deviceFlow: { enabled: true },
    revocation: { enabled: true },
    resourceIndicators: {
      defaultResource: () => "urn:kestrel",
      useGrantedResource: () => true,
      getResourceServerInfo: () => ({ audience: "kestrel", scope: "openid profile", accessTokenFormat: "jwt" }),
    },
  },
  extraTokenClaims: (_, { accountId }) => ({
    preferred_username: accountId,
    "wlcg.groups": JSON.parse(readFileSync(groupsFile))[accountId],
  }),
});
createServer({ cert: readFileSync(cert), key: readFileSync(key) }, provider.callback()).listen(port, "127.0.0.1");
