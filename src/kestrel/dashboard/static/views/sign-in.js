import { signIn } from "../api.js";
import { h } from "../dom.js";
import { banner } from "../parts.js";

export function signInForm(done, ended) {
  const answer = h("div");
  async function submit(event) {
    event.preventDefault();
    const { username, password, account } = Object.fromEntries(new FormData(event.target));
    try {
      await signIn(username, password, account);
      done();
    } catch (error) {
      answer.replaceChildren(banner("bad", error.message));
    }
  }
  const body = h("form.card.stack.sign-in", { onsubmit: submit },
    h("h1", "Sign in"),
    ended && banner("warn", "Your sign-in has ended. Sign in again to go on where you were."),
    h("label", "User name", h("input", { name: "username", required: true, autofocus: true, autocomplete: "username" })),
    h("label", "Password", h("input", { name: "password", type: "password", required: true, autocomplete: "current-password" })),
    h("label", "Account", h("input", { name: "account" }), h("small", "Only to act as a group.")),
    h("button", "Sign in"),
    answer,
    h("p.dim", "Or run ", h("code", "kestrel dashboard --link"), " for a link that signs you in."));
  return { title: "Sign in", body, still: true };
}
